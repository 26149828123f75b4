# Bug 915: "too big" about an IPv6 fragment missed its anycast node

**Found by** the check of clients and connectors at 0c5338a0, by a Claude model that had not written the code.

**How it showed.** The error went to the nearest node, and not to the fragment's sender. That never learned the MTU, and none of 20 large answers arrived.

**Cause.** The four bytes after the quoted packet's fixed header were taken for its ports.

**Fix.** The quote is read by the same code as any packet, which skips all extension headers. The packet that is made from it is no fragment, so looking it up no longer leaves word for other fragments either, as an IPv4 quote did.

**Test.** `an_error_about_an_ipv6_packet_with_extension_headers_goes_to_the_node_of_its_connection`, which failed before.

**Cost.** None.
