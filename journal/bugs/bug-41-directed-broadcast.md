# A LAN's directed broadcast crossed the overlay

**Found by** the check of operators' reports at 0d14617, by a model that had not written the code.

**How it showed.** A datagram for 192.168.7.255 reached the gateway's sockets.

**Cause.** Only 255.255.255.255 and its neighbours counted as broadcasts.

**Fix.** The egress drops packets for the broadcast addresses of its interfaces. The ingress cannot know them, so the packet still travels that far.

**Test.** `a_lans_broadcast_does_not_come_out_of_the_overlay`.

**Cost.** None.
