# A former LAN opened a prefix inside it after a boot

**Found by** the tester of the seal's fixes, a Claude model that had not written them.

**How it showed.** 20 of 20 packets took a route for that network by the default gateway.

**Cause.** The fix of [947](bug-947-boot-guard-hides-lan.md) had the seal take an expected LAN for an attached one. It was never released.

**Fix.** The seal counts only the LANs that the host has. Its barrier still passes a route of the LAN's length, so there the seal stands alone.

**Test.** `a_former_lan_that_a_boot_finds_behind_the_gateway_is_no_way_to_a_prefix_in_it`.
