# Bug 1051: a loss that no path avoids lifted the hold for good

Found by a Claude model, which looked for the mistake of [bug 1026's first fix](bug-1026-a-flow-stays-in-a-narrow-hole.md) elsewhere.

**How it showed.** Behind a sole tunnel that lost over half, a route followed every change of delay on the way there.

**Cause.** Each probe that met such a tunnel ended the whole route's hold, so that flows could leave for a hole.

**Fix.** The hold stays, and only those flows may move. In the simulator, four networks of the search flapped in 19 of 32 draws, and now in 4.

**Test.** `nor_does_a_loss_of_over_half_that_no_path_avoids`. A like scenario changed twice in 37 s before.

**Cost.** None is known.
