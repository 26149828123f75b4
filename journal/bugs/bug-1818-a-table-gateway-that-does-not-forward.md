# Bug 1818: a gateway of `announce_table` that did not forward had no mark

**Found by** a Claude model's check of the clients and connectors of 0.5.0, on real daemons.

**How it showed.** The standby had `ip_forward = 0`. The map did not mark it, a drain of the other gateway passed, and all calls to the LAN were lost.

**Cause.** Only the networks of `announce` were checked for forwarding.

**Fix.** Those of the table are checked too, except the host's own addresses and routes to `lo`. So is the other reason for the mark, a missing route, as when BIRD exports only to the `announce_table`. The drain then doubts the standby, and changes nothing.

**Test.** `so_does_one_whose_host_does_not_forward` now has a table too.

**Cost.** Each review asks the kernel for one route to each network of the table. A summary whose first address has no route is marked until a part of it answers, and a route that is added elsewhere clears the mark only after up to 5 s.

**Open.** A single address is not checked for a route. The mark makes a node yield such an address, and the overlay's route to the other gateway would then hide the host's own for good.
