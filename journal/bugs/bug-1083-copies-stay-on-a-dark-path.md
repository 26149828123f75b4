# Bug 1083: copies stayed on a path that dropped them all

**Found by** the tester of the core, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**How it showed.** A sound third path was 94 ms slower. `neap flows` called the flow protected, and a relay's death lost 2.5 s.

**Cause.** Dark copies added only the 40 ms for tunnels that lose together, and no answer showed them.

**Fix.** Each tunnel of such a path counts as 150 ms more, so any timely path is better. Without one, `COPIES` says `lost`.

**Tests.** `copies_leave_a_path_that_drops_them_for_any_other_that_is_timely` and `without_such_a_path_the_operator_is_told_that_they_are_lost`, written with the fix.

**Cost.** Copies keep off a path that was dark only briefly for an hour, and may be up to 150 ms late meanwhile.
