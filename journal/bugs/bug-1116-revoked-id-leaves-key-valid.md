# Bug 1116: `revoked_ids` left a rebuilt node's old key valid

**Found by** a Claude model, by reading. Tests in virtual time confirmed it.

**How it showed.** A node got a new id, and its old one went into `revoked_ids`. If it kept its key, `neap fleet` said nothing, and the thief could return under the new id. If it got a new key while the ids file was lost, the old one was not revoked.

**Cause.** A revocation left out any key that a node still had. And a key that was read from a neighbour's old file was put down to the id that its node's name has now.

**Fix.** A kept key is an error, as it is in `revoked_keys`. A name in an old file means the node that had it in the last policy.

**Tests.** `a_node_that_is_rebuilt_under_a_new_id_must_not_keep_its_key` and `its_old_key_is_revoked_though_the_ids_file_was_lost`, which failed before.

**Cost.** A key that was once listed under the wrong node must be taken out of the ids file before that node's id goes into `revoked_ids`. Without the ids file's record, a kept key is still not noticed unless it is in `revoked_keys`, where the manual puts it.

**Left.** The tester of this fix, a Claude model, showed that a kept key also passes if the old id is revoked by an entry with `revoked = true` and no key. `a_rebuilt_node_must_not_keep_its_key_beside_a_revoked_entry_either` is expected to fail.
