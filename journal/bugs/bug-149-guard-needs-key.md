# Bug 149: `neap guard` set no guard if the private key could not be read

**Found** by a second tester of the operator's tools, a Claude model that had not written the code, on real daemons.

**How it showed.** The key was on a volume that came later in the boot, or had the wrong owner. Overlay traffic took the default route until a daemon ran.

**Cause.** The command loaded the whole configuration, key included, though it needs no key.

**Fix.** It leaves the key alone.

**Test.** `guards_stand_from_the_boot_without_the_private_key`, which failed before.

**A configuration with an error** also left a boot without guards, as it alone named `state_dir`, the table and the networks to leave alone. The state file now keeps those keys of the last configuration in force. The command finds it by reading the broken file line by line for `state_dir` and `id`, or by the directory that systemd gives the unit, and still fails with the error. A daemon that cannot start fits the rules to the host's addresses from the same keys, so SSH is answered.
Guessing the other keys from the broken file was set aside, as a wrong `protect` or `table` could lock the host out. `guards_stand_from_a_boot_with_a_configuration_that_has_an_error` shows it. Without the fix it fails at its wait for the saved keys.

**Cost.** One more key in `state.json`. Outside systemd, a file whose `state_dir` line is itself broken still names no guards.
