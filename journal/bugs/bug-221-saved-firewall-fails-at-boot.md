# Bug 221: a firewall saved with `nft list ruleset` did not load at a boot

**Found** by a tester of the host, a Claude model that had not written the code, on real daemons. The fix of bug 35 caused it.

**How it showed.** The host came up with no firewall.

**Cause.** One of the daemon's rules held the device's index, which is saved as a name that must exist.

**Fix.** The rules compare names.

**Test.** `a_port_that_is_published_from_the_overlays_address_answers_and_a_saved_firewall_loads_without_the_device`. Without the fixes it fails first for bug 220. The tester's script shows the fault, and passes now.

**Cost.** A second route lookup for a caller's packet behind a strict reverse-path filter.
