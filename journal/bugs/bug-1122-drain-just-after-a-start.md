# Bug 1122: just after its start, a sole relay could be drained

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**How it showed.** `neap drain && reboot` passed in the 3 s for which a crashed daemon waited for a dead neighbour. After an orderly restart it passed for flows of under a packet a second. The reboot then cut them off.

**Cause.** The check goes by the traffic that the daemon has seen, and a new one has seen none.

**Fix.** The check waits until the daemon relays, and a second more. This holds for a tunnel's drain and for `--check` too.

**Test.** `a_sole_relay_that_has_just_started_does_not_pass_for_an_idle_one`, which failed before. The tester's script passes for the crash.

**Cost.** A drain waits up to 70 s for a daemon that is slow to relay.

**Left.** Thin flows are still missed. For those I first had a check that found nothing to move look again when the daemon was 8 s old, and the tester's script passed. But that held up the drain of every new, idle node. Three tests of real daemons that begin with such a drain then failed, as their fault came later and the route stayed away for over 30 s. I had not run them, and took that wait out. The cure is for a daemon to hand over whose traffic it relayed. `nor_does_one_whose_flows_are_thin` is expected to fail.
