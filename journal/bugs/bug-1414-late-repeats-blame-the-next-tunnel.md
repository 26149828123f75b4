# Bug 1414: late repeats made the next tunnel seem lossy

**How it showed.** On real daemons, one `interface` tunnel repeated each datagram 5 s later. The sound tunnel behind it read as losing 3 to 6%, sealed or not.

**Cause.** A receiver leaves [a repeat](bug-901-repeats-hide-loss.md) out of its count. That is right only if the sender never sends two like datagrams, and three things broke that.

1. The kernel's relay had a memory of its own, for all tunnels together. It never asked what the next tunnel had carried.
2. Sealed packets were taken to be all different, so their sender did not look. A repeat that an earlier hop has missed is the exception.
3. The daemon noted a twin before it gave that a number. So it pushed other datagrams out of its own memory that stayed in the receiver's. I missed this at first, and the script still showed 4 to 6% with the other two mended.

**Fix.** Each tunnel has one memory, which the daemon and the kernel share, and there is one fingerprint. It leaves out what a relay changes, so the kernel takes it once for both tunnels. The sender notes only what leaves as it is. The kernel leaves a twin to the daemon, which numbers it, or sends a sealed one as pieces. A sealed packet's fingerprint is just the end of its tag.

**Cost.** 6 KiB for each interface and 16 more, in place of 8 KiB for each and 64 KiB. The kernel's memory of a quiet node was 8,192 datagrams long, and is now 512 like the daemon's. So more of the repeats that are seconds late reach an unsealed flow's host: 2,000 of 2,600 in the script, where 450 did.

## Why late repeats can still hide loss

A tunnel that loses a datagram and later repeats an old one gives the same counts as a sound one. Only the identity of the datagrams tells the two apart. These designs were argued and not built.

| design | why not |
|---|---|
| a number on each datagram | It is exact, and needs 4 bytes, as 2 wrap in 65 ms at a million packets a second. WireGuard's 1,420 bytes leave 11 beside a packet of 1,350, which the stamp and two slots take. QUIC's full packets would go in pieces |
| the number in the 16 bits of the epoch tag | A window of 1,024 leaves 6 bits to refuse another epoch's packets, on which loop freedom and safe restart lean |
| the number in the outer flow label or source port | Tunnels and qdiscs hash those, so flows would be reordered |
| a sealed packet's own counter | It counts a session over all its paths and priorities, so a relay cannot tell a late repeat from a packet that waited in a queue. It does make `neap sla` and the watch on paths exact in a sealed fleet, as the egress drops every repeat |
| the hellos' counts alone | They give losses less repeats, and never the two apart |
| a sketch of the datagrams in each hello, as sums of signs | It needs no memory, and gives losses plus repeats, but only as an estimate: 8 sums leave an error of 50% in each interval. That noise would enter every tunnel's loss, for a fault that WireGuard and the built-in tunnels cannot have |
