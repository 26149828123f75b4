# After 6 s alone, the restart gate waited for nobody

**Found by** the check of the routing core at 0d14617, by a model that had not written the code.

**How it showed.** A daemon whose network came 8 s after its start relayed on the first table, 0.3 s before that of a neighbour 100 ms away.

**Cause.** Both waits ran from when the gate closed, so they had passed before any neighbour could answer.

**Fix.** They run from the start of the first epoch. [Bug 8](bug-8-gate-leaves-slow-neighbour.md) changed their lengths.

**Test.** `a_node_that_was_long_alone_waits_for_all_its_neighbours`, after a start and after a cut. It failed before.

**Cost.** A node that returns from a long cut and has a dead peer now waits for that peer too, before it relays.
