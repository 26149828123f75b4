# A flush after a boot leaks a prefix inside an absent LAN

**Found by** the tester of this round's fixes of the seal, a Claude model that had not written them.

**How it showed.** 10 of 10 packets took the default route, with no daemon running. 0.4.0 refused them.

**Cause.** Since [947](bug-947-boot-guard-hides-lan.md) only the seal guards that prefix.

**Fix.** The fix of 947 was undone, since it traded a refusal for a leak. A guard route for the whole LAN, behind the host's own, should mend both.

**Test.** `a_prefix_inside_a_lan_that_is_yet_to_come_stays_refused_after_a_boot_and_a_flush`.
