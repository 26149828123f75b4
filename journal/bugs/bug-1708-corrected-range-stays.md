# Bug 1708: a corrected range stayed guarded

**Found by** a Claude model's check of the edge of 0.5.0.

**How it showed.** A range was narrowed before any node ran. The first node's file kept the old one, which cut off its name server for good.

**Cause.** Old `seed_ranges` were kept in the file, and the host took one that ended for a removed range, which stays until it is forgotten.

**Fix.** Files have today's ranges. A seed's guard is not saved, and goes when the seed does.

**Test.** `a_seed_range_that_is_gone_leaves_no_guard`, `a_new_node_is_sealed_by_its_file_until_the_policy_says_what_the_ranges_are`.

**Cost.** None beyond that of bug 1700.
