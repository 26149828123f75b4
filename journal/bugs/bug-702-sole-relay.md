# Bug 702: a sole relay's restart lost packets

**Found by** the Claude model that looked into [the restart gate](../a-dead-peer-at-the-gate.md).

**Cause.** Packets waited only for the stopping node itself.

**Fix.** A pause holds all that its link would carry. While a node may stop, those that have only a last resort for a route are awaited with it.

**What the first version missed.** The tester of the fix, a Claude model, lost 0.45 s of a protected flow, whose waypoints led to the relay before its gate had opened, and 12 plain packets by a stale route. Both are now held at the sender. Letting them wait at the relay was tried first, and still lost one packet of each flow.

**Tests.** `the_restart_of_a_sole_relay_loses_nothing`, `nor_does_a_slow_or_drained_one_between_nodes_that_are_not_its_neighbours`, `packets_with_waypoints_wait_until_a_sole_relay_may_relay` and `packets_take_no_stale_route_to_a_node_beyond_a_sole_relay`. All failed before.

**Cost.** Such flows are late for some seconds, where they had a gap. If a drained sole relay never returns, the prefixes beyond it are given up 4 s later. While any node is drained, each looks at its routes every 150 ms.
