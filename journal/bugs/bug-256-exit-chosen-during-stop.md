# Bug 256: an exit or gateway that was chosen while its client started or stopped was not saved

**Found** as a lead by a tester, a Claude model, and reproduced on real daemons by the Claude model that fixed it.

**How it showed.** A client changed its exit in the 2.5 s of its own stop. Its state file did not have the new one, so the next daemon did not keep it.

**Cause.** A daemon that is starting or stopping lacks routes for reasons of its own, so it stored nothing of other nodes in its first 4 s or after SIGTERM. That left out the choices too.

**Fix** (`node/memory.rs`). Such a daemon stores each choice that it has, the last time just before its goodbye. It only removes none.

**Test.** `an_exit_that_is_chosen_while_its_client_starts_or_stops_is_kept_through_the_restart`, which failed before.

**Cost.** Up to four more writes of the state at a start. On a slow disk, a choice of the last second is still not stored.
