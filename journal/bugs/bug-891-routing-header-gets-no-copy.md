# Bug 891: packets with a routing header got no copy

**Found by** the independent check `plane` of 0c5338a0, made by a model that had not written the code.

**How it showed.** They lost the tunnel's whole 5%.

**Cause.** Their checksum covers the last stop, so they seemed damaged. The egress drops a numbered packet that is damaged, so they got no number.

**Fix.** A packet that seems damaged at the ingress gets a number and the option *unchecked*, whatever the reason. The egress's report says whether it knows that option, since 0.4.0 would drop all such packets.

**Tests.** `a_packet_with_a_routing_header_gets_its_copy`, which was written after the fix, and not seen to fail. The script passed three times, and once as its control.

**Cost.** A byte in such packets, and in reports. The counts of streams still take these packets for damaged.
