# Bug 1106: the search resets a sound anycast connection whose node is away (partly fixed)

**Found by** the tester of clients and connectors, a Claude model that had not written the code, on real daemons. 0.4.0 does not have it.

**How it showed.** A connection's node was only a guess, though a right one, and restarted or stood still for 1.5 s. The client was reset.

**Cause.** Two retransmissions send a segment to another node. Its reset returns by the LAN's other gateway, which does not know the connection and delivers it.

**Fix.** Retransmissions do not count while the node is known to be away, nor for 5 s after. The tester's script then passed with a restart. It still failed with a paused daemon, which was not traced.

**Test.** `what_is_sent_again_because_its_node_is_briefly_away_goes_to_no_other` failed before.

**Cost.** A wrong node that restarts is left 5 s later.

## A stall that the sender has not noticed

**Cause.** The search took any two retransmissions for a wrong guess, even after dozens of answers.

**Fix.** A client sends its oldest unacknowledged data again. If that is not the first that the node was sent, the node gets 5 s. So does a node that the filter of past flows names, while that is nearly empty.

**What we dropped on paper.** Ending the search there would strand a connection whose first data the old gateway had delivered too. A rising acknowledgement proves nothing, as a server sends a window without hearing any.

**Tests.** `nor_does_it_if_a_node_that_has_answered_falls_silent_unnoticed` was expected to fail. See also `nor_if_a_node_that_this_run_has_sent_it_to_stalls_before_its_first_data`.

**Cost.** Where either sign misleads, a silent wrong node is left 5 s later.

**Left.** A stall before the first data, on a sender that cannot remember the flow, looks just like a wrong guess. `that_holds_on_a_busy_sender_too` is expected to fail.
