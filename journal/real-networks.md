# Tunnels on real networks

Each fault here was first reproduced with 1788d2f, in namespaces. The tests are in `crates/daemon/tests/network/{paths,underlay,rotation}.rs`, and all 17 fail with that release.

## A tunnel has a path, and holds it

A tunnel knew only the far address, and took that of any authentic packet. Four faults came of that one rule: answers from the wrong address, two providers'
tunnels collapsing onto one, a clone and its original taking turns, and a family that worked one way being followed for ever.

| option | result |
|---|---|
| Always send from the address last called | A host whose route changes goes on sending from its old address until the link dies. So a caller stays unpinned while the called address is the routing table's own choice. |
| Never follow a peer that has an endpoint | Ends roaming, which the manual promises. Not built. |
| Refuse parallel tunnels without `bind` | Breaks configurations that work. Not built. |
| **Hold the path while it works; only the same session keys may move it** | Chosen. A roaming peer has those keys, and a clone or a sibling has not. |

A clone's initiation is still given to the library, and only the response is withheld. That proves it authentic and fresh, so nobody can raise the alarm with a replay.
The original lost 0% of 1,200 pings beside a clone, which is named after 2.5 s. A clone whose clock is behind the original's last handshake is turned away as a replay, and not named.

Without `bind`, nothing says which local address belongs to which provider. The guess is the likest address. A wrong one that works leaves both tunnels crossing
both providers until one fails. Keeping a sibling's last address reserved even while it is down was considered, and would leave such a crossed pair dark for as long as the provider is.

A peer that was heard never counted as lost. It now does after 2 s without an epoch: a family that fails one way is left in 5.4 to 5.7 s, against 93 s.

## A NAT's broken entry

Falling silent until the entry expires takes 30 s or more, against the 10 s of Repair. Fixed spare ports would each go stale in turn. So the spare is a new port every 20 s, and the case heals in 14.5 s.
After an ordinary long outage, half of all tunnels would then have come back on a spare and stayed there. Hence a second's trial of `listen_port` after such a handshake.

## The send buffer

The kernel charges a socket for what waits in an interface's queue. A larger buffer only moves the limit, and cannot be had in a user namespace. A second socket for control packets would keep
the healthy tunnel up and lose its data. So each tunnel's data has a socket on the same port, and a one-instruction `SO_REUSEPORT` program sends all arrivals to the first.
The price is one `sendmmsg` for each tunnel in a batch instead of one for all.

## A slow neighbour

900 prefixes replaced every second, for a minute. Nearly all that the slow tunnel carried was repeats.

| kbit/s | 1788d2f: times down, pings lost | now |
|---|---|---|
| 256 | 0, 0% | 0, 0% |
| 128 | not run | 0, 6% |
| 64 | 4, 42% | 0 in six runs, 12 to 20% |
| 48 | not run | 2, 29% |
| 32 | not run | 1, 80% |
| 24 | 8, 55% | not run; 5, 95% with an earlier version |

Under 64 kbit/s it is not solved. The first second of a storm loses enough for the tunnel to count as lossy, and it then gets forty beats a second, which are 40 kbit/s, and tests of its size and loss besides.
None of those is charged to the budget. Before that verdict on loss existed, a budget cut by progress alone lost 2% of the pings at 64.

A congestion window was not built: with a window of one, the repeats of that one segment still overfill a slow tunnel, and the byte budget already governs repeats too. Wrong turns:

- Any second with few acknowledgements cut the budget, so a paused neighbour came back to a trickle. Silence for half the time now voids the trial.
- A queue full of duplicates brings no progress either, so the trial was void just when it was needed. Counting any acknowledgement took a neighbour that has stopped reading for a slow one. A queue of 100 ms now stands in for progress.
- Waiting for poor progress even beside a queue kept the tunnel up and lost 93% of the pings, six times in six. A repeat that meets a queue now cuts the budget at once. That alone had it go down in two runs of six,
  as small packets kept a full segment out of the queue, so a slow tunnel is given as long as a full one.
- With the threshold at half, a fast tunnel that loses half its packets was cut again and again until it was given up. At 40%, it is not. Goodput in a storm, in kB/s,
  without and with the rule: 168 and 168 at 10% loss, 136 and 136 at 20%, 104 and 104 at a third, 79 and 46 at half.

A flood of data voids a trial too, since it passes. That must be real data: the storm itself makes a slow tunnel look congested, and with five pings a second beside it the budget never fell.

## A path MTU that ICMP reports

The kernel refuses a GSO message over the path's MTU, and each datagram then went by itself, as two fragments. The tunnel now asks the kernel for that MTU and cuts pieces, which GSO takes.
One CUBIC flow through a router at 1,380, three runs on eight busy cores: 0.36, 0.32 and 0.30 Gbit/s before, and 1.42, 1.48 and 1.37 after. At 1,500 the two builds gave 2.9 to 3.7 and 1.7 to 1.8; the later one also had detours and a new measure of capacity.
Telling senders would cost nothing, but over IPv6 or a few hops the room is under the 1,280 that the overlay must carry.

## ECN

1788d2f ignores the outer field, so copying ECT to it would turn a router's marks into nothing. A flag in the hello says who passes marks on. A datagram kind of its own would have been counted as malformed by older nodes.

## Junk

A cookie reply has no MAC, and was charged to the strangers' budget. Exempting it would leave junk to fill the control thread's queue, so the forwarding threads now check the MAC, or a cookie reply's index.

## Two keys

Either the node keeps two private keys, or its peers accept two public ones. The second keeps no old secret on disk, and fits the inventory, which knows only public keys. Each pair of keys is a WireGuard tunnel
of its own, found by its index as lanes are, so the link never notices. Swapping the key inside one tunnel drops its sessions, and every tunnel of the node for a round trip at once.

## What it costs

`scripts/bench-forwarding 1 neap` on 32 quiet cores, four alternating runs, at 1788d2f and with these changes to the packet path (4f6e1d8):

| | before | after |
|---|---|---|
| direct, CUBIC, Gbit/s | 13.6, 14.0, 9.6, 9.0 | 11.3, 14.1, 12.9, 11.4 |
| direct, BBR | 9.8, 10.4, 9.1, 10.1 | 8.9, 9.4, 8.4, 9.2 |
| relayed, CUBIC | 8.5, 9.3, 9.7, 10.8 | 9.5, 10.6, 10.6, 9.3 |
| relayed, BBR | 7.9, 7.2, 8.7, 8.1 | 7.5, 8.0, 8.6, 8.2 |
| direct, thousands of small packets | 225, 160, 225, 157 | 151, 237, 241, 219 |

Direct BBR was 7 to 9% lower in each pair, though the release itself gave 7.9 to 10.5 in later runs. The cause was not looked for.

## The libraries, again

Nanoseconds on one core of a busy AMD EPYC, as the second percentile of 1,000 short samples, in two runs. A third had a busy sibling thread, and took up to twice as long throughout.

| work | as it is | library | |
|---|---|---|---|
| seal and open 1,344 bytes | 1,789, 1,783 | 1,957, 1,897 | gotatun 0.10.2 with ring, and the copies that its owned packets need |
| seal and open 128 bytes | 604, 547 | 714, 653 | |
| split a frame, each of 48 segments | 136, 113 | 128, 97 | tun-rs 2.8.22 |
| join one | 143, 114 | 150, 115 | |
| read one 100-byte datagram | 1,611, 1,384 | 1,565, 1,388 | quinn-udp 0.6.3 |
| read 47 merged datagrams | 2,721, 2,661 | 2,715, 2,630 | |
| send one | 4,262, 3,857 | 4,189, 3,724 | |
| send 16, each | 3,946, 5,100 | 4,422, 3,811 | |

- **gotatun** is 6 to 9% slower on full packets and 18 to 19% on small ones, and has 85 crates against 53. It would end `spread.rs` and the frame's false IPv4 header, which older peers still need.
  It has the same ring of eight sessions and the same fixed 90 s, so `ring.rs` and the dialer would stay, and it draws indices itself, so each packet would need a table to find its link. Not taken.
- **quinn-udp** is as fast, and was about to replace the receiver. But its control buffer is 96 bytes, and a timestamp, a segment size and packet info fill that. Sent with CE to a dual-stack socket, a single datagram was reported
  with its mark and a merged one without, over both IP versions. It also cannot send a DSCP or name a device, and ignores the path's MTU. Not taken; its receiver would do once that buffer grows.
- **tun-rs** is as fast. Its splitter sums the IP header's addresses, which is the fault with routing headers that was to be mended, and both functions are hidden from its documented API, whose calls split and join
  inside the read and the write that must take turns. Ours now adjusts the host's own sum. It still makes the device.
