# Bug 279: a copy of the vector's path stood as a detour for a minute after a drain

**Found** by the project's own test `an_overloaded_tunnel_sheds_full_size_packets_onto_a_detour_until_that_is_drained`, which failed in CI and in 2 of 6 further runs. It is a regression from the pins of [bug 75](bug-75-flaps-and-swings.md).

**How it showed.** After the relay of the only detour was drained, the sender still reported a detour.

**Cause.** A flow had come back from that detour while the routes settled after the start, and was pinned for a hold. The simulator showed that.

**Wrong guess.** That the flows were pinned as they left the drained relay ([bug 271](bug-271-drained-relay-drops-detour.md)). Ruling that out changed nothing in the simulator.

**Fix.** A move that a change of topology excuses gets no pin.

**Tests.** That one, and `a_move_that_topology_excuses_leaves_no_copy_of_the_vector_as_a_detour`, whose scenario had the pin in 4 draws of 4.

**Cost.** A relay can take such a flow back within the minute, as it could before there were pins. Other pins still show as detours.
