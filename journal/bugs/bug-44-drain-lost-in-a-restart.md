# 44. A confirmed drain was lost in a restart

Fixed. Found by the check of the operator's tools and stored files at 0d14617, by a model that had not written the code. The unreadable file was found by the review of that commit.

**How it showed.** A drained peer had a new name at the restart. Or a second daemon took the directory while the first was stopped. Or the file had been deleted, and a second `neap drain` did not write it. A damaged file was taken for an empty one in silence, and overwritten.

**Cause.** The state knew peers only by name. The writer compared with what it had last written, and never looked at the file.

**Fix.** The state keeps each peer's interface, or its ends and keys, and moves drains, capacities and addresses to the peer's present name at each start and reload (`state/peers.rs`). The writer checks the file's inode, size and time (`state/file.rs`). It never replaces another id's file: a node that starts beside one uses `state-ID.json`, so a cloned disk still works. A file that cannot be read is named in the log and set aside.
`neap drain` and `undrain` now fail if the daemon has a state directory and cannot write it.

**Not covered.** A file of 0d14617 has names only, so a rename in the very restart that upgrades loses the drain. The log then says so. A daemon with no usable `state_dir` still only warns, since that is the default and the manual allows it.

**Wrong guess.** Two of the tests first failed in their own set-up. They were mended, and then run against the program of 0d14617.

**Tests.** The four in `operate/stored.rs`, and `a_drain_that_a_failing_disk_would_lose_fails_unless_it_is_forced`. All failed before.

**The fix under test.** A new tester, a Claude model that had not written the fix, found that a file with wrong permissions was overwritten once they were mended. A file that a run could not open now stays for the next, unless a drain must be written. `a_file_that_appears_only_after_the_start_is_left_for_the_next_run` failed on the first version.
A second tester found that a volume that was mounted over `state_dir` after the daemon's first write had its state overwritten, since it looked like a backup that was put back.
The daemon now knows the directory by its device and inode, and takes a file in another one for a file that it has missed. If an operator has drained or undrained in this run, that is newer, so the missed file is set aside.
`a_volume_that_is_mounted_late_keeps_its_state_unless_a_newer_drain_needs_the_place` failed before. The volume's drains are not in force until the next start, and the log says so.
