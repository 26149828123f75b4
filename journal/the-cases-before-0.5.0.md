# The outside cases before 0.5.0

The cases are 245 scripts on real daemons, written by models that had not written the code. All were run on the release build of 8186ed0e, so the fixes after that commit were not under them. The two cases that need a virtual machine are not counted here, and the cluster under random faults (`rig`) was not run.

The machine was shared, with a load of 45 to 175 on 32 cores. Up to a dozen scripts ran at once on six of those, at first beside a compiler, though a script asks for four idle cores. So many first runs were disturbed, and every run that did not hold is listed below.

| folder | scripts | held in the first run | held in a later run | outdated | needs 0.3.0 |
|---|---|---|---|---|---|
| `open` | 23 | 21 | 2 | | |
| `found` | 110 | 103 | 5 | 2 | |
| `grown` | 24 | 21 | 1 | 2 | |
| `mended` | 60 | 45 | 3 | 4 | 8 |
| `safe` | 13 | 11 | | 2 | |
| `planned` | 6 | 6 | | | |
| `steady` | 9 | 4 | 1 | 4 | |
| all | 245 | 211 | 12 | 14 | 8 |

All 23 scripts of `open` also held with `CONTROL=1`, two of them after disturbed runs. They were given `ranges` and `exit_check`. The twelve of `host` and `life` that are about leaks and answers held three times, and three times with `CONTROL=1`. `scale-in.sh` had one disturbed run among those.

## Scripts that held only in a later run

The runs are in order. F failed, D was disturbed, and H held. A failure that did not come back is not thereby explained.

| script | runs | d18e2f61 | what was seen |
|---|---|---|---|
| `rotation-kills-lanes.py` | F F F H H H H | six H | 9,263, 2,042 and 3,576 datagrams were lost. In the first two the losses came 4 to 16 s after a rotation had begun. In the third the tunnel was suspended for 0.17 s during one. The old build held beside two of those, so the load alone is not a proven cause. The last three runs had three cores to themselves. **Not traced** |
| `gateway-restart-darkens-its-leaf.py` | F H H H H H | H | One of 30 restarts left the leaf dark for 3.2 s, and the others for none. That run kept no log. **Not traced** |
| `many-classes-slow-restart.py` | F F H H H | H | The slowest ping took 1.6 and 1.05 s, and then 0.21 to 0.27 s, against a limit of 1 s. In five more pairs under load, this build took 0.54 to 1.73 s, and the old one 0.24 to 1.13 s. A start with 10,000 classes took 410 ms of processor time against 200 to 260. A fifth of that is the kernel checking the relay's program, and half is the one reading of the policy |
| `variable-rate.sh` | F F F H | F F H | Both builds got 69 to 75% of the bare line in the failures, and 76% at a higher priority, against a limit of 75% |
| `babeld-move-blackholes.sh` | F H | H | 6 of 100 pings were lost, where 2 may be. They fit the moment between the operator's rule and the daemon's answer, which [its bug](bugs/bug-22-babeld-move-blackholes.md) names |
| `loss-makes-neap-queue-games.py` | F H; control D D H | not run | p99 was 20.6 ms, and then 11.7. Neap dropped nothing in either |
| `new-games-start-on-the-detour.py` | D H; control D H | not run | the machine was too busy |
| `old-state-sends-new-flows-to-drained-node.sh` | D H | D | It begins only if the sender happens to use one of two equal servers |
| `history-invents-drops.py`, `full-line-strips-dscp.sh` | D H | H | packets were lost in the one's set-up, and the other's line was not filled |
| `many-prefixes-slow-restart.py` | D H | not run | its 104 daemons did not converge beside other scripts |
| `witness-blind-to-clear-tunnel.py` | D H | not run | `neap-witness` did not lie beside the daemon |

## Outdated scripts

Where only the set-up is outdated, a copy with that changed was run too. No copy has another limit, load or verdict.

| script | as it is | why it is outdated | the copy | the test that replaces it |
|---|---|---|---|---|
| `removed-subnet-stays-guarded.sh` | F | It demands that a withdrawal lift a guard | | `a_network_that_is_taken_out_can_be_forgotten_though_another_is_suspended` |
| `seal-drops-what-a-rule-exempts.sh` | D | It demands a bypass of the exit without the mark | | `no_rule_of_the_operators_lets_a_call_out_without_the_mark` |
| `history-all-clear-while-tenants-refuse.py` | D | A relay no longer enforces tenants | | `the_far_end_refuses_the_games_source` |
| `xdp-reorders-mixed-sizes.sh` | D D | It waits for AF_XDP at an end, which is gone | | `xdp_relays_small_and_jumbo_frames_in_order_through_changes_of_keys_and_a_crash_leaves_no_program` |
| `change-log-misses-undrain.py` | F | It drains the only tunnel of two nodes | with `--force`: H | `the_change_log_gets_the_undrain_of_a_tunnel_that_has_been_down_since_the_start` |
| `saved-firewall-restores-stale-table.sh` | D | It waits for the table by its old name | H | `a_saved_firewall_does_not_bring_an_old_table_back` |
| `rebuilt-node-stays-lost.py` | D | It awaits a new node's tunnels before the policy that lists it. It also sends one way to a host that announces a network and does not forward, which [now counts as undelivered](checks.md#the-answers-that-were-still-wrong) | with `format = 1`: F F F. With forwarding on too: H | `a_stolen_key`, `so_does_one_whose_host_does_not_forward` |
| `suspended-prefixes.py` | ran out of time | Its stand-in for a neighbour lacks the capabilities of 0.4.1, and gets no epoch | with those: H | `suspended_prefixes_count_against_the_cap_and_the_longest_lists_are_merged` |
| `nested-anycast.py` | H, but of nothing | The same: the daemon learned of none of the 3,000 nodes | with those: H | `thousands_of_announcers_of_nested_prefixes_take_linear_time` |
| `throttled-relay.sh` | D | The kernel refuses to move a daemon with a real-time thread into a control group that has no time for those | made ordinary first: H | `traffic_goes_round_a_throttled_relay_until_the_throttle_ends` |
| `quota-stays-paced.py` | F | It removes the daemons' control groups before its verdict, and the seal's holder now outlives its daemon | H | the copy |
| `steady-quota-flaps.py` | F | the same | F D H | the copy, and `a_neighbour_under_a_quota_is_never_suspected` |
| `jitter-drops-and-pads.py` | F | the same | F D H | the copy |
| `site-uplinks-flap.py` | F | the same | F D D H | the copy |

The last four need `neap lift` in each namespace before they clean up, or must leave the groups to their caller, as the copies did. The copies' failures were of a first try at that, and had no verdict. Their disturbed runs shared the emulator's core, and the last run of `site-uplinks-flap.py` gave it two. There the loss ended 9 s after the dip, against 1 s for d18e2f61, in one run each. The project has no test on real daemons that is as strict as those four.

d18e2f61 held the first nine as they are. The other five were not run on it, but for that one copy.

Eight scripts need a daemon of 0.3.0, with which this release no longer peers. With d18e2f61 in its place seven held, though some then lack their trigger. `going-back-loses-policy-networks.py` follows a withdrawn step, and was disturbed. `scripts/mixed-fleet` runs this release beside 0.4.1.

`forget-says-forgotten-but-network-stays-refused.py` was [listed as outdated](checks.md#outdated-tests-and-scripts), and holds again as it is.

## In the simulator

| scenarios | 8186ed0e | d18e2f61 |
|---|---|---|
| the twelve of `hold` | break nothing | the same |
| the three stored in `leaves` | 10768 has three flaps in the tables. 11007 has two, and one on the wire | the same counts |
| the search of `leaves`, seeds 20000 to 20059 | break nothing | the same |
