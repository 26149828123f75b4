# An overlay address that was also on `lo` passed the exit by

**Found by** the check of the host, gateways and exits at 0d14617, by a model that had not written the code.

**How it showed.** All of the client's IPv4 TCP left in the clear.

**Cause.** Every address on another interface got a rule that leads to the main table, also one that was the overlay's.

**Fix.** `addresses` get no such rule. An address that only `announce` covers keeps its rule, as SSH from beyond the default route may use it. The manual says so. A first version took the rule from an announced private address on `lo` too. That was undone when a tester of the fix pointed out that it may be a management address.

**Test.** `an_address_of_the_overlay_takes_the_exit_even_if_it_is_on_another_interface_too`, on real daemons. It fails on 0d14617.

**Cost.** Callers from beyond the default route get no answer from such an address while an exit is accepted.
