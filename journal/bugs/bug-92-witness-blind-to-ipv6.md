# The witness did not see clear text in IPv6

**Found by** the check of answers and input at 0d14617, by a model that had not written the code.

**How it showed.** Its payload crossed a bare Ethernet by an `interface` peer, and the verdict was "held".

**Cause.** Anything but IPv4 was passed over before the search for the marker.

**Fix.** Every frame is searched first.

**Test.** `a_payload_is_noticed_in_ipv6_and_in_any_other_protocol`, which failed before.

**Cost.** None.
