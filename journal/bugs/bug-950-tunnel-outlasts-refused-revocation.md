# A node that cannot verify a revocation kept its tunnels

**Found by** the seeded test of policies, written by a Claude model.

**How it showed.** A node's file lacked the new signing key. It refused the policy, admitted the stolen node under another id, and led it into the fleet.

**Cause.** A neighbour that lacks a revocation begins no epoch, but one that is running goes on.

**Fix.** A node that refuses a policy with other revocations than its own ends that epoch. A node also ends the epoch of a neighbour that lacks its revocations and has not asked for the policy for 10 s, which covers 0.4.0 and a twin policy. `neap apply` first names the nodes that do not trust the key, and asks for `--force`.

**Not chosen.** A plain time limit would cut off a large hub's peers, which take minutes to be served.

**Tests.** `a_node_that_does_not_take_the_revocation_leads_no_stolen_one_back_and_rejoins_once_it_does`, which replaces the expected failure, and `a_revocation_that_takes_long_to_cross_a_tunnel_does_not_end_it`.

**Cost.** A forced policy with both a new key and a revocation cuts off every node that has not reloaded, and the overlay may be the only way to reload it. For that reason the bug had at first been left open.
