# Bug 1101: a connection by a standby gateway is brought back and reset

**Found by** a tester of the fixes, a Claude model, on real daemons, in one run without a control. It came with the last fix of bug 1004.

**How it showed.** A sparse connection's first SYNs were lost on a dark path, and a later one reached the standby. Two minutes after the path had mended, it went back and was reset.

**Cause,** by reading. The lost SYN makes `node_or_standby` believe that the nearer gateway has carried the connection.

**Fix.** A bounded table names the TCP connections that run by a standby, and each SYN chooses anew. It replaces the guess from the tables of flows, which also fails once those are crowded.

**Test.** `a_sparse_connection_stays_at_the_gateway_that_its_last_syn_took` failed before. Three attempts to stage the bug again on real daemons did not show it, so the fix is unproved there.

**Cost.** Up to 262,144 entries while a standby has connections, and a look-up for each segment to its network.

## Restarts

**Found by** reading, by a Claude model. A restart of the sender forgot the table and the standby, so those connections went back to the nearer gateway.

**Fix.** They are mirrored like anycast connections, under the address `::`, and the state names each network's standby. A standby also stays while no gateway is chosen, as after a start.

**Test.** `a_connection_stays_at_the_standby_through_its_senders_restart_or_crash` failed before.

**Cost.** A write to the mirror as such a connection opens, closes and is forgotten. 0.4.0 takes those records for an anycast address that nobody announces.

**Left.** Without `state_dir` or the keeper, both are still forgotten. A tester showed that so they are after a start that takes the mirror over and then fails, which has no test of its own. Other flows than TCP depend on the verdict, which a restart forgets.

## Three more ways to lose a connection at the standby

**Found by** a new tester of the fixes, a Claude model, on real daemons.

| how it showed | fix | test |
|---|---|---|
| An anycast session that had fled went back when the verdict ran out. | Its entry moves with it. | `an_anycast_session_that_has_left_its_node_stays_at_the_other` |
| A connection stayed at a standby that had gone dark for it. | It returns, unless it was silent at the nearer node too. | `a_connection_that_falls_silent_at_the_standby_goes_to_the_nearer_node` |
| "Too big" went to the nearer gateway, which could not translate it. | An error follows the flow that it quotes. | `an_error_takes_the_gateway_of_the_flow_that_it_quotes` |

**Cost.** Another look-up for each packet to a prefix with a standby.

**The tester of those,** a Claude model, found on real daemons that a session which had fled moved again when the standby was drained. It now moves only from the node at which it is silent. `an_anycast_connection_that_has_fled_to_the_standby_stays_through_its_drain` failed before.

The same tester showed that a connection also returned to a gateway that was known to drop its priority, and hung there. It now stays. `a_silent_connection_does_not_leave_the_standby_for_a_node_that_drops_its_priority` failed before.

**Cost of returning.** A fault of some seconds at the standby resets a connection that it translates, as one at the nearer gateway does.
