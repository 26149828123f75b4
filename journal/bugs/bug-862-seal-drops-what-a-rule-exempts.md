# The seal dropped what a rule exempted from the exit

**Found by** the independent check `outside` at 0c5338a0, by a model that had not written the code.

**How it showed.** `not uidrange` lost a LAN's pings, and `iif lo` a VXLAN tunnel's.

**Cause.** The seal imitated the rules. To routing a forwarded packet is root's, and a tunnel's outer packet comes from `lo`.

**Fix.** The gate now stands before every rule that asks for more than a destination, a mark or an arriving interface, so the kernel's own decision carries the proof. A table of the operator's has no gate, so there the imitation was mended.

**Test.** `a_rule_for_users_or_for_the_host_exempts_all_that_the_kernel_takes_it_for`.

**Cost.** Deleting such a rule while no daemon runs takes effect at the next start.
