# The units missed a moved socket and a start of nftables

**Found by** an independent check of 0.4.0, as a lead, by a model that had not written the code.

**How it showed.** The unit's reload failed with another `control_socket`. With no daemon, a start of `nftables.service` left the host unsealed.

**Cause.** The reload knew only the default socket. The guard's unit followed only that service's reloads and restarts.

**Fix.** `neap reload --socket-of` reads the socket from the file. Having that service want the guard's unit missed its first start, as the unit was still active from the boot. So it wants `neap-reseal.service`, which runs the guard again.

**Test.** `the_units_reload_finds_a_control_socket_that_has_been_moved`. The rest needs systemd, and was run by hand in a virtual machine.

The unit that follows nftables now has a test too, with a script in place of `systemctl`: `a_start_of_nftables_is_followed_by_the_guard_unless_the_host_is_booting_or_a_daemon_runs`.
