# Bug 258: a standby exit's restart let one reading change a client's exit

**Found** by the tester of the record against the promises, a Claude model that had not written the code, on real daemons. It is a gap in the fix of bug 217, and 0d14617 has it too.

**How it showed.** A standby exit was restarted, and 4 s later a relay. The client left its own exit, which was reachable throughout, for 1 s.

**Cause.** The standby's return counted as a new announcer. For 8 s after that, the nearest exit is taken without the wait of 12 s or the hold.

**Fix** (`directory/entry.rs`). While the exit in use stays, another must have been away for 12 s before its return is news. That also covers a standby that crashes, or whose only relay restarts.

**Test.** `a_standby_exit_that_was_away_only_briefly_is_no_newcomer`, which failed before. The tester's script passes, with and without its control.

**A mistake on the way.** The first version only counted the exits, so one that was undrained just after another had gone was taken 12 s late. A new tester, a Claude model, found that. The exits are now known by name, and `an_exit_that_returns_is_taken_at_once_though_another_has_just_gone` failed before.

**Cost.** A standby that was away for longer, as in a reboot, is still a newcomer.
