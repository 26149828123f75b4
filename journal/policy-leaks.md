# The signed policy's last leaks (bugs 744, 740, 629, 631, 745, 746)

[The signed policy](signed-policy.md) left these open. Only the chosen options were built; the others were dropped by reasoning.

## A listed network took the default route (744)

Behind a relay of 0.3.0, a new node never got the policy and so never announced its LAN. Another node sent 20 pings there at each of five moments: running, stopped, restarted, after `neap guard` on a host with no addresses yet, and running again. The gateway saw 100 before the fix and none after, over both kinds of tunnel.

| option | verdict |
|---|---|
| Guard all of `may_announce` | A node with `announce_table` may announce 0.0.0.0/0, and a hub's 10.0.0.0/8 is mostly not the overlay's. |
| Make up a record for each node, as for revoked ones | The owner's real record would withdraw it, if the owner's policy is older. |
| **A set in the directory, computed from the policy and the host's filter** | Chosen. It has the networks and addresses, and no default route. The host treats each as a network whose owner has lost its way to it, so LANs, `protect` and `accept` need no new rule. |

The first draft had two faults, both found by reading. A node that had been heard with only its addresses lost its networks' guards when it was revoked. And at a boot a peer's name has no answer yet, so the network around it and its name server would have been guarded; the last run's endpoints now count.

It has two prices. `neap forget` cannot lift what the policy lists. And a peer with no configured endpoint that calls for the first time from inside a listed network is refused, as is an operator there. Without a policy the same happens once the owner has been heard, which was tried. A caller that was there before the policy keeps its tunnel, also over a reboot.

`scripts/bench-policy` ran alternately on four cores of a busy machine. Times are seconds until every daemon had stored the policy. It was not repeated with 300 daemons, which with 5,000 nodes would now put 1.5 million guards into one kernel.

| daemons, nodes | change | before | after |
|---|---|---|---|
| 60, 60 | first policy | 0.40, 0.40, 0.78 | 0.68, 0.51, 0.40 |
| | a new network | 0.35, 0.30, 0.70 | 0.44, 0.43, 0.27 |
| | a revocation | 0.12, 0.15, 0.22 | 0.21, 0.20, 0.17 |
| 30, 5,000 | first policy | 1.73, 1.73, 1.78 | 2.08, 1.92, 1.93 |
| | a new network | 1.90, 1.67, 1.88 | 1.91, 1.83, 1.80 |
| | a revocation | 1.62, 1.52, 1.59 | 1.73, 1.86, 1.80 |

## Deleting `policy_keys` (740)

Restoring a file from before the policy is the same fault, and also brought revoked peers back.

| option | verdict |
|---|---|
| Keep the stored policy in force | It would silently override the files of a fleet that has dropped its policy on purpose. |
| Refuse while any policy is stored | A running daemon writes a deleted policy again within 2 s, so a plain restart could never drop one. |
| **Refuse a file that lacks the stored policy's tenants, networks, revocations or `may_announce`** | Chosen. Loading does it, so `neap check`, a reload and a start agree, and `neap guard` uses the last good file. After a proper drop the stored file is renamed. |

## A stale node admits the stolen one (629, 745)

Only a start made a node catch up. One that had been cut off or frozen admitted whichever peer came back first (745). Now 4 s without a word from any peer begin the same wait, and greetings that lay in a frozen daemon's socket are no answers.

The stolen node's tunnel came back 2 s before the other. Of about 230 pings from it, 101 and 87 were answered after a cut, and 79 and 82 after a freeze, over encrypted and `interface` tunnels. Now none is. The price is 3 s more after such an outage, if a peer stays dead.

At first that held for any dead peer, and a hub always has one (835). After cuts of 6 and 40 s, packets passed again after 2.9 and 3.0 s, against 0.01 and 0.02 s without the wait. Now the 3 s are only for peers that were heard in the last 4 s before the outage. The node was already admitting the others without that peer's word, so a thief gains nothing that it would not have by keeping its tunnel up. The same cuts now end after 0.02 to 0.09 s, and the stolen node still gets no answer.

The rest of 629 stays. A node whose only answer comes from the stolen one sees just what a node sees whose other peers have died, and that one must go on.

## A node that refuses a policy (746)

`neap apply` called it unreachable, and promised it the policy on its return. Its neighbours hear it greet with other revocations, and now say so. It stays cut off, since the other side admits the revoked node, and only the signing key can merge the two policies.

## A network around the tunnels' endpoints (631)

Each node now tells `neap apply` where its kernel's tunnels lead, so the far host may be down, behind NAT or on 0.3.0. Over VXLAN, a /24 around a host of 0.3.0 ended its tunnel before, and is refused now.
Only VXLAN was tried: the test machine's kernel has no WireGuard, GRE, Geneve or IP in IP. WireGuard's answer is decoded by a library, and a failure to read it only leaves the check as it was.

The node still does not defend the tunnel by its routes, so `--force`, or an announcement outside a policy, ends it.

| option | verdict |
|---|---|
| Route the prefix in pieces around the endpoint | That address's other traffic would leave in the clear. WireGuard's endpoint follows the peer's last source, which can be an overlay address, so a guard would go on an inference. |
| Let only the outer packets pass, by a rule for their address and port | It would not leak, and is the next step. It needs exceptions in the seal, the reverse-path filter and the boot's guards, and a kernel with WireGuard to try them on. It cannot cover tunnels in user space. |
