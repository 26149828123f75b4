# Bug 987: flows stay on a last resort after their dark path has mended (open)

Found by a new tester of the core, a Claude model, on real daemons.

**How it showed.** A path was dark for 10 s. Its flows, and new ones, then stayed on a way round that lost 35%.

**Cause, from reading.** A dark path stays closed for a minute, however soon it passes a test. Since the fix of bug 850 the way round can be a last resort. Before it, the flows lost everything for as long as the path was dark, which is worse.

**Not tried.** Opening the path sooner needs a bound on swings, as a test can pass where the flows do not.

**Test, expected to fail.** `flows_soon_return_from_a_very_lossy_path_to_one_that_is_no_longer_dark`.
