# Bug 1749: a retired id was reused without a warning

**Found by** a Claude model's check of the operator's tools of 0.5.0.

**How it showed.** The ids file was lost, and a new node got a retired one's id.

**Cause.** The present ids were recovered silently, and only that file has the retired ones.

**Fix.** `neap fleet` warns. The ids themselves cannot be recovered.

**Test.** `a_lost_ids_file_is_named_though_the_policy_has_the_present_ids`.

**Cost.** None.
