# A second hub never answers a branch that calls from its own LAN

**Found by** the check of [bug 875's fix](bug-875-guard-locks-caller-out.md), by a Claude model that had not written the code. 0.4.0 does the same.

**How it showed.** The hub learned the LAN by another hub first. Its own tunnel to the branch was still down after 45 s, so all traffic went round by the first.

**Cause.** No tunnel is answered at an address that the overlay routes, since it might then run inside the overlay.

**Fix.** None was tried. Answering would make that address a peer's, and the hub would then refuse the whole LAN. A real fix must route a network and keep a tunnel inside it at once.

**Test.** `a_second_hub_answers_a_caller_whose_network_it_has_from_the_first`, expected to fail.
