# Bug 180: the decoy became the source of all IPv6 once the host's own address was deprecated

**Found** by a tester of the fixes, a Claude model that had not written the code. The fix of bugs 23 and 34 caused it.

**How it showed.** Every new IPv6 connection had the source 2001:10::78 and got no answer. After a restart the node was off the overlay.

**Cause.** The kernel avoids a deprecated source before it looks at interfaces or labels, and the decoy was never deprecated.

**Fix.** The decoy is deprecated while the host has no other address that is ready and preferred. The labels then decide as before, so the guards still hold.

**Test.** `the_decoy_does_not_replace_a_deprecated_address_and_still_keeps_it_from_passing_a_guard`, which failed before.

**Cost.** It takes a running daemon. If the host's address is deprecated while none runs, the decoy is the source until the next start or the clean-up lines.
Giving the decoy the lifetime of the host's address would not do, as a router renews only the latter, and the guards could then be passed. `the_decoy_does_not_replace_an_address_that_is_deprecated_while_no_daemon_runs` is expected to fail.

**Mended since** by [steering by marks](../steering-by-marks.md). Nothing above is expected to fail any more.
