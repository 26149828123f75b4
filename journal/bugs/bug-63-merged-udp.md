# Bug 63: the firewall saw UDP datagrams merged

**Found by.** The check of tunnels and forwarding at 0d14617, by a model that had not written the code.

**How it showed.** Rules on length and payload on `neap0` passed 392 to 400 of 400 forbidden datagrams, and dropped 800 of 1,200 allowed ones.

**Cause.** Up to 64 datagrams of a flow were written to the device as one frame, which the kernel splits only after netfilter.

**Fix.** Only TCP is joined, as the kernel itself does.

**Tests.** `the_firewall_sees_each_udp_datagram_by_itself` in `tests/network/whole.rs`, and `steady_tcp_makes_full_frames_and_each_udp_datagram_its_own`, which replaces a test that demanded merged UDP. Both failed before.

**Cost.** One bulk UDP flow is delivered at under a quarter of its former rate. TCP and many small flows moved less than the runs differ, though relayed BBR was lower in most.
These are three alternating runs of each, on an idle VM with 32 cores. The later commit has the fixes of bugs 61 to 68, 70 to 74 and 89.

| | 0d14617 | 9cee494 |
|---|---|---|
| one UDP flow of 1,200 bytes, thousands delivered a second | 1,015, 1,078, 1,013 | 221, 229, 219 |
| star, 100 bytes, thousands a second with under 1% lost | 25, 1,487, 1,245 | 1,496, 1,249, 1,490 |
| one BBR flow, Gbit/s, direct | 7.0, 8.6, 9.2 | 7.8, 9.5, 9.6 |
| relayed | 7.1, 8.5, 8.4 | 7.6, 7.0, 6.5 |
| one CUBIC flow, Gbit/s, direct | 11.5, 8.6, 12.0 | 11.7, 12.2, 7.7 |
| relayed | 7.0, 10.3, 10.6 | 7.6, 10.8, 9.9 |

The first row is `socat` with `UDP_SEGMENT` over one encrypted hop, by the receiver's `delivered` over 4 s. The rest are from `SIZES=100:100 CASES='row star' scripts/bench-forwarding 1 neap`. The star's 25 is unexplained.
