# Bug 1117: renaming a node as it was revoked left its id valid

**Found by** a Claude model, by reading. A test in virtual time confirmed it.

**How it showed.** One edit gave a node another name and `revoked = true`, and no `id`. The policy revoked an id that no node had ever had, and closed no `interface` tunnel to the real one.

**Cause.** An id follows the name, so the renamed node was a new one.

**Fix.** A revoked node draws no new id, except in a fleet's first run. `neap fleet` asks for the one that it had.

**Test.** `a_node_that_is_renamed_as_it_is_revoked_gets_no_new_id`, which failed before.

**Cost.** A node that enters the inventory already revoked needs an `id`.
