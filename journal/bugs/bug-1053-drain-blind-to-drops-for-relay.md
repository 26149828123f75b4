# A drain did not see what a sender dropped in a relay's place

**Found by** the tester of [bug 954's fix](bug-954-dark-relay-with-tenants.md), a Claude model that had not written it, on real daemons. That fix caused it.

**How it showed.** The route went to a stricter relay than the check had expected. `neap drain` exited with 0, and the whole flow was lost.

**Cause.** The sender now drops such packets itself, and the drain's watch leaves out what a sender refuses.

**Fix.** Those drops are counted apart, and the watch takes them for the path's loss. That alone was not enough: the flow seemed to have paused, so the watch did not wait for its figures.

**Test.** `a_drain_is_undone_for_what_the_sender_drops_in_a_relays_place`, which failed before.

**Cost.** None.
