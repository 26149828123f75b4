# Bug 1758: an alert for traffic that is all answered

**Found by** a Claude model's check of the operator's tools of 0.5.0, on real daemons. It is open.

**How it showed.** A node announced a network in which it had an address itself, and did not forward. All pings to that address were answered, yet their sender raised `NeapUndelivered`.

**Cause.** The mark `no way to` is right, as no other machine there can be reached. But the sender counts all traffic into a marked network, and does not know which addresses are the host's own.

**Weighed, and not built.** Letting the host's own answers clear the mark would hide a gateway that does not forward, and a drain relies on that mark. The sender's table of arrived flows has 16-bit keys, so on a busy node every flow would pass for answered. The exact fix is an item in the node's record that names those addresses.

**Test.** `a_host_that_does_not_forward_delivers_what_is_sent_to_its_own_address_in_its_network` is expected to fail.
