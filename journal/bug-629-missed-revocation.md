# A node that missed a revocation admits the stolen node

**Found** while [the signed policy](signed-policy.md) was tested, by a model. It is open. This is the argument that it cannot be closed while Repair holds.

Node N has the peers H and S. Take two runs.

1. H dies. Nothing is revoked. S is honest, and is N's only way to some destination.
2. The tunnel to H is cut. S is stolen and revoked, and its thief runs it unchanged with the old policy.

N gets the same packets at the same times in both, and has the same disk. So it acts the same. Repair demands that it routes by S within 10 s in the first run, and so it does in the second.

| way out | why it fails |
|---|---|
| Wait for a majority of peers | In the first run there is none. |
| Have S bring fresh word from other nodes | In the first run N and S may be all that is left. Nodes also have no keys by which a stranger could check that word. |
| Policies that expire | N must then stop when it cannot reach the signer, as in the first run. It also only bounds the time. |

What holds is less. N waits 3 s for its silent peers, takes the revocation from any that answers, and then ends the tunnel. No node with the revocation begins an epoch with N until N has it too. [An epoch that is running](bug-950-tunnel-outlasts-refused-revocation.md) is another matter.

**Test.** `a_node_that_only_the_stolen_one_answers_keeps_it_out`, expected to fail.
