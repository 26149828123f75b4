# Bug 1108: repeated beats hide a tunnel's loss

**Found by** the tests of whole nodes with `NEAP_SEED=42`, and traced by a Claude model. It is a rest of bug 901.

**How it showed.** An idle interface that lost 20%, and repeated all control packets, read as losing at most 1.4%.

**Cause.** A lossy tunnel is measured by beats. They are all alike, so their repeats are counted. Filler had been the wrong guess.

**Fix.** Each beat on an interface gets a frame with a number, and its repeats are dropped. That seed then passed. It was not run on real daemons.

**Test.** `a_tunnel_that_repeats_its_beats_has_its_loss_measured` failed before.

**Cost.** Four bytes on each such beat, in a frame that older releases are not sent.
