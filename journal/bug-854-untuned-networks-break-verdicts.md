# Bug 854: untuned networks break a verdict

Found by the independent check of the promises at the brief's size, made by a model that had not written the code, in the simulator. **Only its largest cause is mended.**

**How it showed.** `tidewell-churn` had 7, 174 and 301 flaps on seeds 81 to 83, where 0.3.0 has 0, 15 and 130. Other networks had a few flaps, or slow or stuck flows.

## The flaps under churn

**Cause.** A spell of delay takes a site's routes off a trunk, and their holds keep them away when it is over. Some unrelated fault is then mended on one node's way round. That node's window opens, and it returns to the trunk.
Its updates said "mended", so they invited all its neighbours, whose paths the mend never touched. Those moved in spite of their holds, mostly in two steps. All five examples of seed 82 fit this, and we traced one.

**Fix.** "Mended" now describes the path in use, and not the node's window. The mark is dropped when the route moves to a neighbour that did not invite it, or when a neighbour's gain comes without it.

| `tidewell-churn`, one run each | flaps, seed 82 | seed 83 | p99 excess from 30 s, seed 82 |
|---|---|---|---|
| 0.4.0 | 174 | 301 | 1.73 ms |
| the node that moves drops the mark | 42 | not run | 1.83 ms |
| so do the nodes that hear of its gain | 3 | 11 | 1.77 ms |

Any change redraws these runs, and flaps come in clusters, so the middle row says little.
The first version also dropped the mark of a tunnel that had itself just come up. A test of routers caught the padding that this set off at their start.

**Cost.** The neighbours wait out their holds for that gain, as the promise asks.

**Test.** `a_gain_that_had_only_waited_for_a_neighbours_hold_lifts_no_other_hold`. Its scenario flapped in 6 of 6 draws on 0.4.0.

## Still open

| breach | what is known | expected failure |
|---|---|---|
| the last flaps under churn | In one trace, a node that had just resumed took up a neighbour's deferred gain, and so passed it on as mended. The other is untraced | none of its own; `no_route_flaps_under_a_steady_load` |
| `bursts`, seed 82: a severe flap | a spill 13 s after a change of the next hop, under a light load. Why its hold yielded is untraced | none of its own; `nor_does_a_long_burst_that_nothing_foretold` |
| `shared-fate`, seed 81: a slow flow | two of its route's changes, a minute apart, left it on a long detour. Why it got no room is untraced | none of its own; `no_flow_stays_slow_because_the_best_path_opened_just_after_its_move` |
| routes flap as a group closes | only leaves join its gateways | `no_route_flaps_when_a_group_closes` |
| a flow to a leaf takes 4.9 ms beside 1.5 | the ingress compares the group's metric with the map, and that leaves out a member which is far from the gateway | `no_flow_stays_slow_behind_a_gateway_that_is_far_from_its_leaf` |
| `world-1000`, and `tidewell-faults` on seed 81 | not run again | |
