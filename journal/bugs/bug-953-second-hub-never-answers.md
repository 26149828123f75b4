# A second hub never answers a branch that calls from its own LAN

**Found by** the check of [bug 875's fix](bug-875-guard-locks-caller-out.md), by a Claude model that had not written the code. 0.4.0 does the same.

**How it showed.** The hub learned the LAN by another hub first. Its own tunnel to the branch was still down after 45 s, so all traffic went round by the first.

**Cause.** No tunnel is answered at an address that the overlay routes, since it might then run inside the overlay.

**Fix.** Since [bug 1043](bug-1043-reached-peer-lifts-guard.md) a network can be routed around a tunnel. An authentic call that came outside the overlay opens the bypass for its address, and the next call is answered there. That is not done if the hub lies in that network too, as it would lose the network.

**Test.** `a_second_hub_answers_a_caller_whose_network_it_has_from_the_first`, now on real daemons, as the virtual hosts have no interfaces.

**Cost.** The first call goes unanswered. A strict reverse-path filter drops every call before the daemon sees it, so there the bug stays: `a_hub_with_a_strict_filter_hears_a_caller_from_a_network_that_it_routes` is expected to fail.
