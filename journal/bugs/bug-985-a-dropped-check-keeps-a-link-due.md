# Bug 985: a dropped check made a link send empty packets without end

Found by the project's test `random_nonsense_does_no_lasting_harm`, once a change of routing by a Claude model had redrawn its runs. No release had it.

**How it showed.** On seed 40, `poll_transmit` returned 50,000 empty packets at one instant.

**Cause.** A lane refuses a message that is longer than a segment, such as a trace of very many hops. The link's checks were made due all the same. With no message waiting, nothing ended that.

**Fix.** Only a message that was queued makes its link due.

**Test.** The same one, which failed before.
