# Bug 236: after a late mount of `state_dir`, the history told of the last run's troubles

**Found** by the third tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0d14617 has it too.

**How it showed.** The volume hid this run's entries, its start among them. The last run's closed tunnels then counted as still down, and a real overload was missing, with no gap named.

**Cause.** The files are opened anew for each write, and nothing noticed that they were others.

**Fix.** A file that no longer has the length at which this run left it gets the run's start again, and a count of the entries that it may lack. That also covers a file that was deleted, or replaced by an older copy. An exact copy changes nothing.

**Test.** `files_that_take_the_place_of_this_runs_are_told_of_its_start_and_of_what_they_lack`. It calls the new function, so only the tester's script was seen to fail before.

**Cost.** A look at each file's length before each write or question.
