# Flows stay over twice as slow as a path with room

**Found by** the seeded search and [the independent check](../independent-check.md), by Claude models. **Partly fixed.**

To find the kinds, each slow flow of seeds 0 to 2,000 was printed beside the path on which the judge saw room, with its route's claims and what the owners believed.

| wrong belief | seed | fix | test, which failed with the fix switched off |
|---|---|---|---|
| A link that is testing a limit may be keeping up a queue, so its base delay must not rise. After a delay had been lower for a moment, that made up a queue, which failed every test of the limit, for good. | 988, 584 | A limit that nothing has run into for 5 s does not hold the base. | `the_tests_of_a_limit_do_not_keep_a_longer_path_passing_for_a_queue` |
| Room for the lightest slow flow is enough to ask for. That flow fitted a false limit, so nothing tested it until the one move was spent. | 1433 | The query asks for all the slow flows. | `a_false_limit_is_tested_for_all_the_flows_that_it_keeps_slow` |
| Any gain is worth the hold, though small packets may return to a hole within the minute. | `locality-hold-spent-on-second-best` | The route waits if every other path is 1.8 times as slow. That scenario fails 1 of 40 draws, against 76%. | `the_hold_is_not_spent_on_the_second_best_path_while_flows_wait_to_return_to_a_hole` |
| Bulk that is refused a far better path has no better one. | 7700528 | See [bug 84](bug-84-tcp-beside-udp.md). | |

**Counts.** Of seeds 30,000 to 32,499, Locality failed in 18 before and 14 after, and of the unseen 40,000 to 41,999 in 12 and 9. Both are within the noise. Severe slowness was 2 and 3, and none.

**Cost.** A route that waits for a hole stays up to a minute on a path that may lose under 5%.

**What is left.** Each has a test in `known_issues.rs` that is expected to fail.

| kind | why it was left |
|---|---|
| A gap of about a millisecond, on a line of 20 Mbit/s or one that others nearly fill. It can last for good. | The cost leaves out a packet's time on the line, and any queue that our own load shares in. Counting the second would break the rule that our load never raises a cost. Not tried. |
| The best path opens seconds after the move, as when its shunning ends. It ends with the hold. | Only a second change within the minute would cure it, and flapping ranks higher. Waiting for a shunned tunnel was not tried. |
| An idle tunnel is believed full, by other people's traffic that has gone or by a false uplink. It can last for good. | In seed 602 the trains cannot measure the line exactly, and filler reaches only a tenth of it. Giving room back without proof would cost a minute's loss wherever that traffic is real. Not tried. |

## A second pass

By a Claude model. The tests for what is left now each build a small network, which must pass without its cause.

- **Seed 7700258.** A route spent its hold on the second-best path 1 s before the best one stopped being shunned. For 20 s after its last change, a route now waits if the map has a path that is 1.8 times as short but for shunning.
  That seed failed 9 of 12 draws, and now 1. The test is `the_hold_is_not_spent_just_before_a_far_shorter_tunnel_stops_being_shunned`. The cost is up to 20 s more on the slower path, and a second search of the map while any tunnel is shunned.
- **An idle tunnel that is believed full.** Other people filled a jittery gigabit line for 10 s, and 300 Mbit/s then stayed on a path four times as long for good. No train could tell that they had gone, and the allowance ended every ramp.
  That belief now ends after ten minutes without a sign, as a limit does. The ten minutes are still a breach, and have a test that is expected to fail. If the traffic is still there, the flows that return lose packets for a hold, every eleven minutes.

## A third pass

By a Claude model, in the simulator, on the 141 networks that had broken Locality among 26,000 seeds.

**Time on the wire: built, and undone.** A cost counted the time to send 700 bytes, once trains had measured the line. On the 54 networks with paths of under 4 ms, the failing draws fell from 95 of 162 to 60.
But only lines with traffic are measured. A tester, a Claude model, found on real daemons that a load which fitted got its own line priced, moved to a farther gateway behind an equally narrow one, and had its connections reset.
Measuring all the node's similar lines at once lost the race within three draws, and cannot cover other nodes' lines. So that time must not be in a cost unless every line is measured as it comes up.
`a_flow_does_not_leave_a_narrow_line_for_others_that_have_only_not_been_measured` guards against another such try.

**Waiting for a recovering tunnel: no gain.** Such a tunnel was priced as a shunned one, which the map shows and routes wait for. In one further draw of each network, 50 failed with that and 50 without.

**What is left** among the short paths is mostly a queue of 1 to 6 ms on a line that is 85 to 96% full. No cost may count it, and no owner sheds for it. That is from reading about fifteen traces.
