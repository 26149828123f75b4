# An old configuration let version 1 replace version 2

**Found by** the independent check `policy` of 0.4.0, by a model that had not written the code.

**How it showed.** After a change of keys, a node restarted with its old file. The `fleet.policy` of its installation overwrote the stored policy, and the revoked node was admitted.

**Cause.** A policy for which the file's keys do not vouch gave way to any for which they do. That was meant as the way back from a stolen signing key, but an old file looks the same.

**Fix.** It gives way freely only to a policy that retires one of its signers. An old policy cannot know of a later key. Any other must pass the usual checks.

**What is left.** If two policies retire each other's keys, the node's file decides. So the thief of an old key can still win a node whose file trusts only that key. The opposite rule would let a thief retire the spare keys and lock the operator out.

**Test.** `an_old_file_gives_a_retired_key_no_power`.

**Cost.** A node with such a file keeps its policy and takes no other, until it gets its new file.
