# Bug 1092: a move was made after its gain had gone

Found in the simulator by the developer of routing, a Claude model, while tracing seed 20872 of the search.

**How it showed.** A flow left a path of 155 ms for one of 879 ms as "better", and its hold kept it there.

**Cause.** The move was planned while the short path was priced as lossy. The claim along the long one took 2 s, and nothing compared the two again.

**Fix.** A next hop is taken only if it is still the better one. A shortcut is dropped if the vector has since become far shorter, and is no longer than it.

**Test.** `no_flow_leaves_a_path_that_has_become_the_best_again_since_the_move_was_planned`. Its scenario had such late moves in 4 of 20 draws before.
It first allowed 1 s for the news. One draw showed that the tunnel's cost itself takes 1.3 s to fall, so it allows 2 s.

**Cost.** None is known.
