# A published port's answers to the overlay left in the clear

**Found by** a tester of the host, a Claude model that had not written the code.

**How it showed.** A gateway with its own `table` and an exit sent every answer of a DNAT port to its provider, also for callers in the overlay. 0d14617 did not.

**Cause.** The fix of bug 35 gave those answers the tunnels' mark, and that of bug 106 took that mark past the whole table.

**Fix.** With such a table the answers have the mark 79, which looks in the table without its default routes and then in the main table. Labelling connections by where they came from was set aside: one that began before the label's rule could never be answered.

Still open: IPv4 cannot pass an `unreachable` default route by, so these answers are refused while no exit is reachable, as on 0d14617. `a_published_port_answers_while_the_exit_in_the_operators_table_is_lost` is expected to fail.
Labelling the connections from outside, and giving their answers the tunnels' mark, was then tried on real daemons with a hand-written nftables table. It mended this and the rest of bug 174. But that mark passes all of the operator's table by, so the answers to a caller behind a route of the operator's there went to the provider in the clear. It was not kept.

**Test.** `a_published_port_answers_a_caller_in_the_overlay_by_the_overlay_with_a_table_of_the_operators`. Without the fix it fails earlier than at the leak, at a strict filter. The tester's script shows the leak, and passes now.

**Cost.** Five more rules. Those answers at first skipped the operator's other rules, which is bug 174.

**Mended since** by [steering by marks](../steering-by-marks.md). Nothing above is expected to fail any more.
