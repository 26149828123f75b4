# Bug 1759: going back to 0.4.1 by the written steps stopped a node

**Found by** a Claude model's check of the operator's tools of 0.5.0, on real daemons.

**How it showed.** With `format = 1`, the generated files had `policy_keys` and no `state_dir`, which 0.4.1 refuses.

**Cause.** That key got its default in 0.5.0, and the inventory of the quick start leaves it out.

**Fix.** Files of format 1 have the line. Only such a fleet's files change, and only if they lacked it.

**Test.** `files_of_format_1_name_their_state_dir…` in `neap-config`.
