# Bug 506: drop counters took a bundle for one packet

**How it showed.** Under a flood of small packets the counters explained only a part of the loss.

**Cause.** A back end knew only datagrams, and a bundle holds up to a dozen packets. The kernel counts its own buffers, of up to 64 datagrams.

**Fix.** The outbox now tells the back end where each packet lies, so `send_drops` and `stale_drops` count packets. One in pieces counts with its first piece.
`device_errors` counts each packet of a joined frame, and `stranger_drops` each datagram of a merged message.

**What cannot be counted.** A datagram that is shed is never opened, which is the point of shedding, and the kernel keeps no sizes of what a socket or a TUN device drops.
An estimate from the packets that did arrive would be a guess, as shedding picks the long messages. So `neap status`, the metrics and the history say what those counters count.
