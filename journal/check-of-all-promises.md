# One check of the grown system under faults

Protection, tenants, the policy, `neap sla` and AF_XDP were each tested alone. Nothing had run them together, from an upgrade of 6485eab on, while nodes failed under load.
Someone who wrote none of them took the promises from the manual, and committed a workload and its limits before the first run.

```sh
taskset -c FOUR_IDLE_CORES scripts/check-promises OLD_NEAP SEED    # seven minutes, as root
```

## Why a new rig

| option | outcome |
|---|---|
| `neap-lab run` with `--exec` and `--old-neap` | Its tunnels are TUN devices, which AF_XDP cannot use, and its configurations come from no inventory. |
| `scripts/mixed-fleet`, `scripts/soak` | The first compares total loss between builds, and the second repeats the project's own tests. |
| `neap-witness` | **Used,** for the five promises, integrity, order and clear text. It knows no classes, tenants or policy. |
| veth with netem | This kernel has none. So all veth devices lead to one small shaper, which is 0.2 ms late at p99. |

## The workload

`scripts/promise_check/workload.py` has every number. There are 18 daemons and 36 encrypted tunnels, and five nodes use AF_XDP. 43 UDP flows and seven TCP connections run beside the witness's 60 flows.
Fifteen uneven flows offer 5.4 Mbit/s to two short ways of 4 each, and one pair's alone fit neither. Two tenants' TCP and a game share a third such tunnel. About four million packets cross the underlay.

| seconds | what happens |
|---|---|
| 10 to 100 | each node is upgraded, and gets classes, tenants and its back end |
| 102 | the fleet takes up a policy, by the changelog's steps |
| 115 to 195 | nothing |
| 195 to 213 | bursts of 10 to 60 ms of loss, one a second each way on one tunnel |
| 220 to 298 | for 12 s each: a cut, a one-way cut, a relay's pause, and a relay's death with an empty disk after it |
| 308, 330 | a protected flow's far end crashes; a site is cut off for 12 s |
| 356 to 385 | a new network; a revocation, which the stolen node's neighbour misses while it is dead |

The seed picks the upgrade's order, the bursts, and the four faults' order and victims.

## What is promised, and its limit here

| promise | page | limit |
|---|---|---|
| loop freedom, safe restart, repair, bounded flapping, Locality | reference/promises | the witness's verdicts, and no client's flow dark for 10 s |
| no herding | reference/promises | not over 1% in three spells of a quiet minute |
| packets are whole and in order; none comes twice, whatever crashes | lab/witness, guide/protection | none; TCP delivers every byte |
| nothing leaves in the clear or by a default route | reference/seal | none |
| an upgrade loses nothing on tunnels with room | guide/operating | none; no daemon ends or stops with an error |
| high priority goes first on a full tunnel | guide/classes | p99 within 15 ms of the least delay, 0.1% lost † |
| a second path hides bursts, a cut, and a relay's death or pause | guide/protection | none lost |
| one enforcing node keeps tenants apart | guide/tenants | none passes once either end is upgraded |
| tenants share by weight, whatever their flows | guide/tenants | within a tenth of 75% † |
| `neap apply` names who has not confirmed; a policy announces a network | guide/policy | exact; works after 3 s † |
| a revoked node is refused, also by a node that starts with the old policy | guide/policy | none passes after 3 s † |
| `neap sla` has exact loss, or says what it lacks | guide/sla | exact |
| its delays and longest gap are the client's | guide/sla | 1.6%, and 1 ms at p50, 3 at p99, 50 for the gap † |
| `xdp` moves data to the fast path, and asks nothing of neighbours | guide/fast-path | `neap status` says so, and all the above hold |

† The manual gives no figure, so this is the checker's.

**Promised, but not checked here:** IPv6, `interface` peers, exits, anycast, leaves, drains, VXLAN, `may_reach`, low priority, changes of keys, the seal under flushes, copies on a sole path, the counts of saved packets,
`neap sla` across restarts and its raw loss, the fast path's fallback, going back to 6485eab, and any speed or scale. Herding, priority and weights are judged only in the quiet stretch.
The witness's captures cannot see AF_XDP, so at those nodes only TTLs and probes would show a loop, and early transit is not seen. The shaper does see their packets.

## Each check can fail

Every run forges its own record, once for each of the 24 checks, and is invalid if a check that held passes its forgery. The forgeries are small: one packet lost or repeated, 4 ms more, a loss count that is out by one.

`--control` plays the same run on a fleet with no classes, tenants, `xdp`, new network or revocation. Ten checks then failed, and the other 14 held. Protected flows lost 14 to 59 packets,
the weighted tenant got 16.7%, and the game beside TCP queued 21.9 ms. The two checks of `neap sla` failed only for want of their rows, so the forgeries are their real control.

A run is also invalid if the shaper or sender is 2 ms late at p99, anything waits 50 ms for a core, or a daemon's thread waits for a tenth of its time.

## Runs

All were on four cores of a machine with a load of 80 to 130. One earlier attempt started no daemon, and one control was ended after a minute, to mend the rig.

| build | seed | valid | held, of 24 | not held | longest repair | games' worst p99 queue |
|---|---|---|---|---|---|---|
| dcd1b96 | 1 | no: a daemon waited 15% of its time | 21 | the first policy, and so the leak check; games | 0.48 s | 27.0 ms |
| dcd1b96 | 2 | no: a stall of 59 ms | 23 | the first policy | 0.58 s | 11.3 ms |
| dcd1b96 | 1, control | yes | 14 | as above | 0.75 s | 21.9 ms |
| 5253f50 | 3 | yes | 22 | the first policy; protection | 0.55 s | 11.2 ms |
| 5253f50 | 1 | yes | 21 | the first policy; protection; games | 0.51 s | 26.7 ms |

The five promises held in every run, and the upgrade lost nothing on paths with room. The heavy flows, whose tunnels are full, lost 126 to 278 packets in it.
The weighted tenant got 74.3 to 74.4%. `neap sla` had every packet and loss exactly. Its gaps were within 7 ms, but for 48 in the starved run. Its worst delay, which has no limit here, was up to 26 ms too low.

The rig changed after the first two runs, but no limit, rate or time did. The shaper got its own core, brief stalls became invalid, the witness got its forgeries, and an excuse for `neap sla` was narrowed.
A refused first policy is now forced, so that it fails one check and not all that follow. In the first run it left the new network unannounced, and its 85 packets took the default route, as those to any unknown prefix do.

## What it found

- **Bug 685.** The first `neap apply` refused to confine live prefixes to the very tenants that were in force, so the changelog's steps failed.
- **Bug 686,** found on two daemons while tracing that. Nodes that followed a policy and had none yet enforced no tenants, so one tenant reached another. Both were taken up after these builds.
- **Bug 687.** While a gateway was paused, copies rightly shared the other with their originals. They still did 10 s after its return, and the other's death cost 12 packets. A small simulation parts them after 2.1 to 7.1 s.
  The guess, not confirmed, is that the real route missed its window of 7.5 s and met the hold. [It has since been traced and mended](gaps-of-protected-flows.md).
- **Bug 688.** After a cut was mended, copies moved twice to paths through their originals' relay, though disjoint paths were there. Its pause, 32 s after the mend, cost 11 packets.
- **The games' miss in the last run is unexplained.** Three flows, one on an unloaded way, were 40 to 100 ms late in the same four seconds, which suggests the machine. Stalls of 39 ms were seen.
  A valid run may have stalls of 50 ms, which is lax beside a limit of 15.
