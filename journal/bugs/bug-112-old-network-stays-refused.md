# After a restart, a network that left `addresses` stayed refused

**Found by** a tester of the operator's tools, a Claude model.

**How it showed.** A slip of /8 for /16 was mended, and 10.0.0.0/8 stayed unreachable.

**Cause.** The guard of an address's network was adopted as another node's prefix.

**Fix.** The networks of the addresses that the device had at the start are not adopted.

**Test.** `the_guard_of_an_addresss_network_goes_with_it_after_a_restart_too`.

**Cost.** None.
