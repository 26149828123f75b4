# 45. `neap fleet` overwrote and deleted files that it had not written

Fixed. Found by the check of the operator's tools and stored files at 0d14617, by a model that had not written the code.

**How it showed.** An operator's `fra-01.toml.new` was overwritten, and an edited copy of a node's file was deleted.

**Cause.** Drafts had a fixed name, and any file that began with the command's comment counted as its own.

**Fix.** Drafts get a name that no file has. A file is the command's own only if it has the comment, its `name` is that of the file, and the ids file has given its `id` to that name. Any other is left alone, or stops the command if it is in the way.

**Limit.** A generated file that someone has edited in place, with its name and id unchanged, is still replaced, as its first line says.

**Test.** `drafts_and_edited_copies_beside_the_configurations_are_left_alone` in `tests/fleet.rs`. It failed before.
