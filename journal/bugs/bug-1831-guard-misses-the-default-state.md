# Bug 1831: with a slip in a generated file, `neap guard` restored nothing

**Found by** a Claude model's check of the operator's tools of 0.5.0, on real daemons.

**How it showed.** On a host without the package, a boot with one bad line in the file left no guard and no seal, and the overlay's traffic left in the clear.

**Cause.** The last good configuration was looked for by the file's `state_dir` line and by systemd's variable. Generated files have no such line.

**Fix.** A file without the line has the default directory here too. It costs nothing.

**Test.** `default_state::guards_stand_from_a_boot…` failed before.
