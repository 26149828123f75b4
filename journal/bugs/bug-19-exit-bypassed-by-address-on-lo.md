# An overlay address that was also on `lo` passed the exit by

**Found by** the check of the host, gateways and exits at 0d14617, by a model that had not written the code.

**How it showed.** All of the client's IPv4 TCP left in the clear.

**Cause.** Every address on another interface got a rule that leads to the main table, also one that was the overlay's.

**Fix.** `addresses` get no such rule. An address that only `announce` covers keeps its rule, as SSH from beyond the default route may use it. The manual says so. A first version took the rule from an announced private address on `lo` too. That was undone when a tester of the fix pointed out that it may be a management address.

Such an address's calls take the exit, and are known by their ports. Any firewall mark at first passed the exit by too, and now only the tunnels' does: `an_announced_address_on_lo_makes_its_calls_by_the_exit_and_answers_calls_from_outside` failed before.

**Still open.** A call from a port outside 32768 to 60999 takes the uplink. To a rule it looks just like a service's answer, and only connection tracking, which the daemon does not turn on, could tell. Following `ip_local_port_range` would shut out the services of a host that has widened it. `an_announced_address_on_lo_calls_by_the_exit_from_any_port` is expected to fail.

**Test.** `an_address_of_the_overlay_takes_the_exit_even_if_it_is_on_another_interface_too`, on real daemons. It fails on 0d14617.

**Cost.** Callers from beyond the default route get no answer from such an address while an exit is accepted.

**Mended since** by [steering by marks](../steering-by-marks.md). Nothing above is expected to fail any more.
