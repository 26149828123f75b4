# Bug 987: flows stay on a last resort after their dark path has mended

Found by a new tester of the core, a Claude model, on real daemons.

**How it showed.** A path was dark for 10 s. Its flows, and new ones, then stayed on a way round that lost 35%.

**Cause, from reading.** A dark path stays closed for a minute, however soon it passes a test. Since the fix of bug 850 the way round can be a last resort. Before it, the flows lost everything for as long as the path was dark, which is worse.

**Fix.** A path that passes its test opens at once if its flows are on a last resort. A test can pass where the flows do not, so a route risks that once in ten minutes.

**Cost.** A path that passes only tests darkens such flows once more, for about 5 s.

**Tests.** `flows_soon_return_from_a_very_lossy_path_to_one_that_is_no_longer_dark` failed before. `a_path_that_passes_only_tests_draws_flows_from_a_last_resort_early_just_once` bounds the swings.
