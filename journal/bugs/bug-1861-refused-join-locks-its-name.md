# Bug 1861: a refused join locked its own name

**Found by** a Claude model that tested the first fixes of pools, before any release.

**How it showed.** After a full disk at the gateway, every further try was refused its name.

**Cause.** The unstored seat stayed, and the next try took a passing refusal for having given it up.

**Fix.** A seat whose write fails is withdrawn, and such a refusal no longer counts.

**Test.** `a_gateway_with_a_full_disk_confirms_no_seat_but_keeps_its_members_and_another_steps_in`.

**Cost.** None.
