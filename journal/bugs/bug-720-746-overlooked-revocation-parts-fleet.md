# A node that refuses a policy for lacking a revocation stays cut off

**Found** while [the signed policy](../signed-policy.md) was tested, by a model. It is open.

**How it shows.** One side of a partition revokes a node, and the other applies a later policy that was written without knowing of that. They stay apart until the operator signs one with both.

**Cause.** A node holds one policy, and admits no neighbour that lacks its revocations.

**A fix is possible, and was designed but not built.** The nodes with the later policy would fetch the earlier one, store it beside their own, and enforce what it revokes and theirs has not lifted. Both sides would then revoke the same. Three things must be solved first.

- Nodes of 0.4.0 cannot take the second file. [Lacking a revocation](bug-950-tunnel-outlasts-refused-revocation.md), all of them would be cut off, in the place of one node.
- Any signed draft that was never applied, and whose file was then lost, could revoke its nodes for the whole fleet. Today its low version makes it harmless.
- The second file needs its own frames, storage and reading at boot, and `neap fleet` must learn of it before it can lift anything in it.

**Test.** `a_node_that_refuses_a_policy_for_lacking_a_revocation_rejoins`, expected to fail.
