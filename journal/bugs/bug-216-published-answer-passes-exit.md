# Bug 216: a caller that came by the exit was answered by the uplink

**Found** by a tester of the host, a Claude model that had not written the code, on real daemons. The fix of bug 35 caused it.

**How it showed.** The exit forwarded a port to an address that its client announces, where DNAT led to a container. The answers left the client in the clear, and never arrived.

**Cause.** The answers of every translated connection got the tunnels' mark, wherever it had come from.

**Fix.** A connection that comes out of the overlay gets a conntrack label, and its answers no mark.

**Test.** `a_published_port_answers_by_the_exit_a_caller_that_came_by_it_and_the_operators_table_stays`. Without the fixes it fails first for bug 213. The tester's script shows the leak, and passes now.

**Cost.** The label 78, and a kernel with conntrack labels. A connection that began while the table was missing cannot be labelled, and is answered as before.
