# Bug 1140: an idle mark's history keeps a dead exit (open)

**Found by** the tester of the exits' fixes, a Claude model that had not written them, on real daemons. It came with the fix of [1114](bug-1114-a-monitor-withdraws-an-exit.md). 0.4.0 stays announced too.

**How it shows.** All clients are moved to a second mark, the daemon restarts, and that mark's uplink dies. The exit stayed announced, and lost every packet for the 52 s that were watched.

**Cause.** The counts are saved, but not the calls that would show the move.

**No fix is built.** Disregarding a mark that has passed nothing in this run was dropped on paper, as a monitor would again withdraw an exit whose clients are quiet after a boot. That is worse than 0.4.0, so the fix of 1114 stays.

**Test.** `an_exit_withdraws_with_the_mark_to_which_its_clients_were_moved_before_a_restart` is expected to fail.
