# Bug 265: after a boot at which the daemon could not start, an exit's client answered on no published port

**Found** by a tester of the host, a Claude model that had not written the code, on real daemons. The fix of bug 25 caused it.

**How it showed.** With a typo in the configuration, SSH worked and every port published by DNAT was dark.

**Cause.** A start that fails fits the guards to the host, but did not write the nftables table.

**Fix.** It writes that too.

**Test.** `a_published_port_answers_after_a_boot_at_which_the_daemon_cannot_start`, which failed before.

**Cost.** The table is still written only once the host tracks a connection, as it would turn tracking on. The service is started again every second, so that takes one caller. The tester's script makes its last try before any caller, and still fails; with the tries going on, it passes.
