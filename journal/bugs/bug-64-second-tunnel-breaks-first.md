# Bug 64: a second tunnel at one end broke the first

**Found by.** The check of the operator's tools at 0d14617, by a model that had not written the code.

**How it showed.** While one end listed two tunnels and the other one, the two took it from each other every second, and over half of the packets were lost.

**Cause.** The end with one tunnel did not look at which of its addresses was called, and took the other tunnel's call for a change of keys. The end with two did not see its source as taken if the path was free to roam.

**Fix.** A call is the holder's only if both addresses match. A source is taken by where the peer's packets arrive. The first half needs this release at the end that lists one tunnel.

**Tests.** `a_second_tunnel_that_only_one_end_lists_leaves_the_first_alone` and `of_two_tunnels_that_start_together_one_gets_a_far_end_that_lists_one` in `secure/tests/holding.rs`, in virtual time. Both failed before.

**Cost.** Nothing that was measured.
