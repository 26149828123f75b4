# Bug 1136: a sender's stall sends new anycast flows to a drained node (open)

**Found by** the tester of clients and connectors, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**How it showed.** In 20 to 25 pauses of the sender, at 100 connections a second, 1 to 18 began at a drained node. A client was also reset a few times, which was not traced.

**Cause,** by reading. The routes return one by one, and a drained node is chosen while it is the only one.

**No fix was built.** A restart waits for an undrained node, and a stall could too. But that would hold new flows whenever the last undrained node is really lost.

**Test.** `a_stall_of_the_sender_sends_no_new_flow_to_a_drained_node` is expected to fail.
