# The guards from a boot hid a part of the LAN

**Found by** the model that wrote those guards, as a known issue.

**How it showed.** A prefix of another node inside the LAN was refused until the daemon started.

**Cause.** At a boot the host has no address that could tell of the LAN.

**Fix.** The LANs are saved. A prefix inside one is sealed at a boot, and gets a guard route only if the seal cannot be written.

**Test.** `the_guards_from_a_boot_leave_the_host_all_of_its_lan`.

**Undone.** This fix [opened a leak](bug-949-flush-after-boot-leaks-prefix-in-lan.md). So the bug is open again, and its test is expected to fail.

**Fixed since.** At a boot the last run's LANs count as attached, and a prefix inside one gets a [barrier](bug-387-unseen-gateway-passes-for-router.md) that only a route as long as the LAN's passes. A guard route for the whole LAN would have refused the rest of it on a host that has moved. Both tests pass. A tester then found [1049](bug-1049-former-lan-leaks-after-boot.md).
