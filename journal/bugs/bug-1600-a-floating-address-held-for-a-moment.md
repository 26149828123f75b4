# Bug 1600: a standby goes on announcing a floating address that it held for a moment

**How it showed.** `a_standby_that_has_never_held_a_floating_address_leaves_it_to_the_holder` failed once in CI: both nodes announced the address for 30 s. Thirty-six further runs passed, so the cause is read from that run's log and counters.

**Cause.** The host's routes are reviewed once a second. The address came to node 3, was pinged, and left again between two reviews. So the host seemed never to have had it, and yet had answered from it. That is just how a translator looks, and a translator keeps its announcement.

**Fix.** The notice of the address's local route now marks it as held, whether or not a review sees it. A notice that the kernel drops is still missed.

**Test.** `an_address_that_the_host_had_only_for_a_moment_is_withdrawn` failed 2 of 2 times before, and passed 36 of 36 after.
