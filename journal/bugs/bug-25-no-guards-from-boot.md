# Overlay traffic took the default route from a boot until the daemon started

**Found by** the review of the code and the manual at 0d14617, by a model that had not written them.

**How it showed.** It was read from the unit, which starts after the network.

**Cause.** Only the daemon put the guards back.

**Fix.** `neap guard` puts them back from the state file, and a unit runs it before the network. Starting the daemon itself that early was rejected, as it would then stop after the network. The host has no addresses yet at that time, so a daemon that fails to start fits the rules to them, or an exit's client could not answer SSH.

**Test.** `guards_stand_from_the_boot_and_a_daemon_that_cannot_start_locks_nobody_out`. The package also ran by hand under systemd 252, in two containers. After a boot with an error in the configuration, the unit had set the guards, and both the overlay's and the exit's traffic were refused. Restarts, a reinstall, the watchdog and a purge worked too.

**Cost.** An exit's client has no Internet from the boot until its daemon runs.
