# Bug 149: `neap guard` set no guard if the private key could not be read

**Found** by this round's second tester of the operator's tools, a Claude model that had not written the code, on real daemons.

**How it showed.** The key was on a volume that came later in the boot, or had the wrong owner. Overlay traffic took the default route until a daemon ran.

**Cause.** The command loaded the whole configuration, key included, though it needs no key.

**Fix.** It leaves the key alone.

**Test.** `guards_stand_from_the_boot_without_the_private_key`, which failed before.

**What is left.** A configuration that does not parse also leaves a boot without guards. It is the only thing that names `state_dir`, the table and the networks to leave alone, so the command has nothing to go by. The unit then fails, with the line at fault.
