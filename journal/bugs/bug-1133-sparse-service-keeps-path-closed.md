# Bug 1133: a sparse service kept all flows off a mended path

**Found by** a tester of the newest fixes, a Claude model, on real daemons. The last fix of [bug 1098](bug-1098-sound-flow-passes-shared-test.md) caused it.

**How it showed.** A path of 4 ms was dark for 12 s. One of its services then sent a query every 20 s, and a new flow stayed at 40 ms for ten minutes. 0.4.0 returns after one.

**Cause.** Only the services that had suffered may test the path, and each of three tests waited for ten packets.

**Fix.** After 10 s, a test by services makes do with the packets that it has. If those few pass the dark path, the other flows may test it.

**What failed.** At first those few opened the path. Another tester, a Claude model, showed on real daemons that one lucky query then reopened a path that dropped 70% (`no_lucky_query_opens_a_path_that_still_drops_half`). Trusting them only after a total loss did not help, as that fault had begun as one.

**Not chosen.** Letting other flows test from the start would lead the sparse service back onto a path that still drops it.

**Cost.** Such a path still opens later than in 0.4.0: after about six of the service's queries. A sparse service that alone is partly lost can be led back by chance.

**Test.** `a_service_that_has_become_sparse_keeps_only_a_path_closed_that_still_drops_it`.

**Left.** A further tester, a Claude model, let a path drop 70% of one port. In two runs of three a lucky query reopened it, and the service then lost much of its traffic, as in 0.4.0. This has no test.
