# Bug 1106: the search resets a sound anycast connection whose node is away (partly fixed)

**Found by** the tester of clients and connectors, a Claude model that had not written the code, on real daemons. 0.4.0 does not have it.

**How it showed.** A connection's node was only a guess, though a right one, and restarted or stood still for 1.5 s. The client was reset.

**Cause.** Two retransmissions send a segment to another node. Its reset returns by the LAN's other gateway, which does not know the connection and delivers it.

**Fix.** Retransmissions do not count while the node is known to be away, nor for 5 s after. The tester's script then passed with a restart. It still failed with a paused daemon, which was not traced.

**Test.** `what_is_sent_again_because_its_node_is_briefly_away_goes_to_no_other` failed before.

**Cost.** A wrong node that restarts is left 5 s later.

**Left.** A silence that the sender has not noticed looks like a wrong guess. `nor_does_it_if_a_node_that_has_answered_falls_silent_unnoticed` is expected to fail.
