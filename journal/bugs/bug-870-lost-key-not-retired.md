# A signing key that was lost with the ids file stayed valid

**Found by** the independent check `policy` of 0.4.0, by a model that had not written the code.

**How it showed.** `neap apply` said that the key was replaced, and all nodes then took a policy that it had signed.

**Cause.** Only the ids file knew the former keys, and `lost_key` was ignored without it. The endorsements were lost in the same way, which locked out nodes that trusted only an earlier key.

**Fix.** `neap fleet` completes the keys' history from the last policy, always retires `lost_key`, and signs with no retired key. A node refuses a policy that leaves out a key which its own has retired.

**Test.** `a_lost_key_is_retired_whichever_files_were_lost_with_it`, `a_node_that_slept_through_a_new_key_catches_up_though_the_ids_file_was_lost`, `a_replaced_key_never_signs_again`.

**Cost.** A fleet can no longer go back to a former key.
