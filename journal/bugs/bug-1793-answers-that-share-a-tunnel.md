# Bug 1793: `neap sla --fleet` gave up live nodes whose answers shared a tunnel

**Found by** a Claude model's check of 0.5.0 at full size.

**How it showed.** Among 900 daemons, 461 were unheard. Among 52 quiet ones behind one hub, up to half were.

**Cause.** 48 parts of 15 kB were under way, and a link's queue holds 256 kB and carries 200 kB/s. An acknowledgement waited in that same queue. After 0.7 s its request was repeated, and after 2 s the command asked once more, which both lengthened the queue.

**Fix.** The parts under way share 128 kB, and the command has no timer of its own, so it asks at the pace of the replies. The daemon repeats a request only after a time in which no reply to an earlier one has come, and gives up only as in [bug 1794](bug-1794-a-busy-node-is-given-up.md).

**Test.** `all_nodes_are_heard_though_their_answers_share_one_long_tunnel`. The fix has not been run among 900 daemons.

**Cost.** While 48 nodes are being asked, a share of over 2.7 kB takes more round trips.
