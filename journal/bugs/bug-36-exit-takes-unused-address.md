# Unused addresses of the overlay's network went to the exit

**Found by** the check of operators' reports at 0d14617, by a model that had not written the code.

**How it showed.** 12 of 12 pings for an address that no node has reached the Internet.

**Cause.** The kernel led the network into the device, where the lookup fell to the default route.

**Fix.** No other node's default route counts for the networks of the node's own addresses, as a destination or as a source.

**Test.** `an_exit_is_not_sent_the_unused_addresses_of_the_overlays_own_network`.

**Cost.** None.
