# Bug 965: a network that was narrowed seemed served

**Found by** the tester of the fixes to `neap sla`, a Claude model that had not written them.

**How it showed.** A /24 became a /25, 31% was refused, and `neap sla` gave under 1%.

**Cause.** Only the last address that had traffic stood for the prefix.

**Fix.** All the addresses are kept, as up to 64 ranges, and each part of those must be served. A first fix kept only the lowest and the highest, and missed a hole between them.

**Tests.** `a_network_that_is_narrowed_is_lacking_if_either_half_was_in_use` and `a_part_that_is_cut_out_of_the_middle_of_a_network_…`, which both failed before.

**Cost.** Up to 4 KiB for a network in use. With more scattered addresses than that, an unused part that is withdrawn can count as lacking. The state file keeps one address, a refused one if there is any.
