# A node that cannot verify a revocation keeps its tunnels

**Found by** the seeded test of policies, written by a Claude model.

**How it showed.** A node's file lacked the new signing key. It refused the policy, admitted the stolen node under another id, and led it into the fleet.

**Cause.** A neighbour that lacks a revocation begins no epoch, but one that is running goes on.

**Fix.** None. Ending such tunnels is one condition in `Policies::checked`. It was not built, because applying a policy with a new key and a revocation before all nodes have reloaded would then cut them all off, along with the way to reload them. `neap apply` names these nodes and fails.

**Test.** `a_node_that_does_not_trust_the_revocation_leads_no_stolen_one_back`, expected to fail.
