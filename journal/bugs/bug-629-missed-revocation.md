# A node that missed a revocation admits the stolen node

**Found** while [the signed policy](../signed-policy.md) was tested, by a model. It is open. This is the argument that it cannot be closed while Repair holds.

Node N has the peers H and S. Take two runs.

1. H dies. Nothing is revoked. S is honest, and is N's only way to some destination.
2. The tunnel to H is cut. S is stolen and revoked, and its thief runs it unchanged with the old policy.

N gets the same packets at the same times in both, and has the same disk. So it acts the same. Repair demands that it routes by S within 10 s in the first run, and so it does in the second.

| way out | why it fails |
|---|---|
| Wait for a majority of peers | In the first run there is none. |
| Have S bring fresh word from other nodes | In the first run N and S may be all that is left. Nodes also have no keys by which a stranger could check that word. |
| Policies that expire | N must then stop when it cannot reach the signer, as in the first run. It also only bounds the time. |

What holds is less. N waits 3 s for its silent peers, takes the revocation from any that answers, and then ends the tunnel. No node with the revocation begins an epoch with N until N has it too. [An epoch that is running](bug-950-tunnel-outlasts-refused-revocation.md) ends too.

**The second reading** was by a Claude model that had written neither the argument nor the wait. The argument holds. It needs one more assumption, which is true today: N learns of revocations only through its tunnels. Three more ways out fail as well.

| way out | why it fails |
|---|---|
| Route by S, but refuse what S itself sends or announces | In the first run S is the destination, and Repair covers that. |
| Have S prove that it has heard the signer lately | The signing key is kept off the nodes. In the first run S has heard nobody either. |
| Ask a server outside the overlay | Cut that off in both runs, and they are alike again. It would only make the case rarer. |

So a fix is impossible only while Repair holds. An option to fail closed would close the hole, and give Repair up for every node that loses a peer. The argument excuses only a node that hears no peer with the revocation. It does not show that 3 s is the best wait: Repair would allow a few seconds more.

**Test.** `a_node_that_only_the_stolen_one_answers_keeps_it_out`, expected to fail.
