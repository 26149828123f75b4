# Bug 1766: the kernel's relay keeps sending batches that a card loses

Found by a Claude model's check of the forwarding plane of 0.5.0, on real daemons.

**How it showed.** A relay's card dropped every UDP batch. All batched transit was lost for good.

**Cause.** Only the daemon's batches made the test of batches due, and only the daemon obeyed its verdict.

**Fix.** Both flags are one record in the shared memory, which the program reads and sets as the daemon does. See [the design](../tests-take-the-way-of-the-data.md).

**Cost.** The daemon relays the batches for such a tunnel, and the single packets that must stay behind them.

**Test.** `a_run_makes_its_tunnels_test_due_and_goes_to_the_daemon_once_runs_are_lost_there`, and seed 12 of the differential test.
