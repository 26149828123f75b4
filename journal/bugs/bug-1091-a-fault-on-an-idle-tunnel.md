# Bug 1091: only traffic found a fault on an idle tunnel

Found in the simulator by the developer of routing, a Claude model, while tracing the search's failures. 0.4.0 has it too.

**How it showed.** A tunnel began to drop data while it had none. A minute later a route moved there, lost its packets, and moved again. Seeds 29613 and 30823 broke both Repair and bounded flapping so.

**Cause.** An idle tunnel was tested only once in each epoch, and hellos pass such a fault.

**Fix.** A node that has traffic sends each idle tunnel 500 bytes of padding every 7 s, unless its host runs late.

**Dropped on paper.** Testing when room is claimed would add a round of hellos for each hop. Larger padding would also find holes that no flow meets, and move routes for them.

**Test.** `no_flow_is_moved_onto_an_idle_tunnel_that_has_begun_to_drop_data`. Its scenario failed in four of four draws before.

**Cost.** About 70 bytes a second on each such tunnel.

**Left.** A node with no traffic at all tests nothing, and only traffic finds a hole that 500 bytes pass.
