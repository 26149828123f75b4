# Replacing a prefix by its parts let packets out

**Found by** a tester of the host, a Claude model that had not written the code.

**How it showed.** A datagram or two took the default route at nearly each such reload.

**Cause.** Routes were changed in the order of their prefixes, so the wider one went before its parts came.

**Fix.** A prefix's routes stay until nothing inside it is waiting.

**Test.** `an_address_that_is_in_two_lists_in_a_row_is_routed_throughout` replays each change to the kernel for random lists. It fails without the fix.

**Cost.** None.
