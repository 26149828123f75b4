# 42. `neap drain` succeeded while the traffic was back, or was being lost

Fixed. Found by the check of the operator's tools and stored files at 0d14617, by a model that had not written the code.

**How it showed.** A flow left the drained node, found the other way broken, and came back while the command watched. The command printed "drained". And a drain that was interrupted before it could undo itself passed on the second try, with 43% of the traffic being lost.

**Cause.** The command counted packets only before its watch. It passed whatever was drained already without a watch, as it had no figures from before to compare with.

**Fix.** It looks again after each watch and after `--connections`, and starts over if anything has passed. What is drained already is watched too. With nothing to compare with, a tunnel counts as harmed if it loses over 2% in half of the looks, and carries traffic whose best way round that tunnel is the drained one (`map/watch.rs`, `would_return`).

**Set aside.** A drain that the daemon undoes when its client dies. The traffic need not come back to the node, so a second try would again find nothing to check. It would not help after `--force` or a restart either.

**Cost.** A drain of what is drained already takes about 5 s, where it took 1. Traffic of under a packet in about 5 s can still come back unseen.

**Tests.** `a_drain_fails_if_the_traffic_comes_back_while_it_watches` and `a_second_try_fails_while_the_traffic_of_the_first_is_being_lost`, in `operate/draining.rs`. Both failed before.

**The fix under test.** A new tester, a Claude model that had not written the fix, found that a second try still passed if the traffic had crossed the node on a detour: the first version asked only whether the drained way was the shortest of all. A unit test in `map/fit.rs` has that now. A second try can still miss traffic that has moved to another gateway.
