# A gateway without carrier never used its standby for a single address

**Found by** a tester of the host, a Claude model that had not written the code.

**How it showed.** Its own traffic kept taking its dead host route.

**Cause.** A dead route was passed by with two longer ones, and none is longer than a host route.

**Fix.** Such an address has its route in table 6329, ahead of the main table.

**Test.** `a_gateway_without_carrier_reaches_a_single_address_by_its_standby`, which failed before.

**Cost.** One rule meanwhile.
