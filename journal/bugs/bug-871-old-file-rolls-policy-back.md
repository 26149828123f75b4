# An old configuration let version 1 replace version 2

**Found by** the independent check `policy` of 0.4.0, by a model that had not written the code.

**How it showed.** After a change of keys, a node restarted with its old file. The `fleet.policy` of its installation overwrote the stored policy, and the revoked node was admitted.

**Cause.** A policy for which the file's keys do not vouch gave way to any for which they do. That was meant as the way back from a stolen signing key, but an old file looks the same.

**Fix.** It gives way freely only to a policy that retires one of its signers. An old policy cannot know of a later key. Any other must pass the usual checks.

**A wrong choice.** At first the node's file decided between two policies that retire each other's keys, so that no thief could retire the spare keys. A Claude model that checked the fix brought a revoked node back that way. Now a retired key has no power at all. If a thief retires the spare keys, the operator needs a new one.

**Test.** `an_old_file_gives_a_retired_key_no_power`.

**Cost.** A node with such a file keeps its policy and takes no other, until it gets its new file.

A wholly new key must now name the old one as `lost_key`. The same check found that the refusal did not say so. It does now, as `a_fresh_key_is_told_to_name_the_one_that_it_replaces` shows.
