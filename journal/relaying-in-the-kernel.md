# Relaying in the kernel

**The problem.** Every relayed packet and every hello woke a process. Beside four busy processes on each core, a relay added 3.9 ms at p99 while `neap_host_delay_seconds` read 0 (bug 1171). [A thousand daemons](bugs/bug-855-a-thousand-daemons-lose-a-site.md) filled 32 cores before anything happened. [The design](../docs/design/kernel-relay.md) says what was built.

## What it gains

`scripts/bench-busy-relay`, in three alternating rounds on an otherwise idle VM of 32 AMD EPYC cores. In the last two rows' third round, the VM's host was busy.

| p99 added delay, ms | | | |
|---|---|---|---|
| 0.4.1 | 3.85 | 3.86 | 3.88 |
| the real-time forwarder alone | 0.076 | 0.078 | 0.154 |
| the kernel's relay | 0.064 | 0.060 | 0.266 |

So at 1,000 packets a second, real time alone gives nearly all of the gain. Higher rates were not measured.

1,000 daemons lost a site at 20 s and regained it at 50 s, under `fleet_time` for 80 s. Each pair of runs had a fresh network, with the seeds 7101 to 7103. These are all the runs.

| | core-seconds stolen | valid | promises broken | start, s | outage p99, s | p99 excess, ms | daemons' steady cores |
|---|---|---|---|---|---|---|---|
| 0.4.1 | 225 | no | flapping, repair, Locality | 23.1 | 11.4 | 408 | 21.3 |
| with the relay | 69 | no | flapping, repair, herding | 12.7 | 12.7 | 7.9 | 19.4 |
| 0.4.1 | 27 | no | flapping, Locality | 12.2 | 3.1 | 239 | 21.1 |
| with the relay | 1 | yes | flapping | 11.8 | 6.8 | 3.2 | 20.5 |
| 0.4.1 | 1,318 | no | flapping, repair, Locality, herding | 11.7 | 30 | 1,840 | 20.5 |
| with the relay | 1,937 | no | it ended before the site had returned | | | | |

**The aims were missed:** no broken promise, a start of 8 s, an outage of 1 s and 14 cores. Delay fell fifty times or more, but the outage was longer in both pairs that can be compared. The machine is as full as before, with 250 to 380 threads waiting from 10 to 19 s, and a prototype had needed 13 to 17 cores. Nobody has profiled why. The guesses, in the order in which to test them:

1. The control threads take the time that forwarding has freed, as a late thread does more in each turn and a prompt one takes more turns.
2. Real-time forwarders delay the control threads. Those then ask for more grace, which lengthens every outage.
3. The other changes since 0.4.1 cost time too. These runs do not separate them from the relay.

One later run of 60 daemons, on a busy machine, gives a first hint. The kernel relayed 99.6% of the transit, yet forwarding threads took 1.3% of a core each, against 0.9% for control threads. So look at the two ends' packets too. Loading the program took each daemon 57 ms.

## Attaching

tcx was the plan. But Linux waits for an RCU grace period under its routing lock for each device that loses its program: 35 ms each on a busy machine, whether links are closed by 40 threads or the devices are deleted at one go. Attaching took 0.06 ms. So a gateway of 300 tunnels would take 10 s to exit, and a lab of 15,500 would hold the lock for nine minutes.

So the keeper passes the links on, and the next daemon only replaces their program. The lab uses a shared `tc` block, and the kernel was idle a second after its runs. As the program now outlives its daemon, it is reached by a tail call through a map that the kernel empties.

## The verifier

- Without `CAP_PERFMON` it refused the program, because the compiler reuses a stack slot that has held a pointer. The daemon now takes that capability, and gives it up after loading.
- Linux 7.3 checked the program in under 4,000 steps. Debian's 6.12, in an emulator, refused it: it forgets a number's bounds at a byte swap, and then ran out of its million steps, as it followed the loops anew for each range of a length. Passing lengths through the packet's control block hides their ranges, and left 78,000 steps. Only loading was tried there, and nothing on 6.6.
- aya reads the kernel's type information even when told to use none. That takes 25 to 40 ms, and a small daemon's peak memory was 41 MiB.

## Wrong guesses

- That an interface has one link-local address. Neap's own is often a second, so the program uses the one that the neighbour sends to.
- That a fingerprint could cover 128 bytes where the sender's covers 160. Half of the packets of IPv6 in VXLAN over IPv6 were then dropped as repeats (bug 1300).
- That a hello a second through the firewall would show a closed tunnel. Relayed packets kept it alive, and the relay's own traffic was lost (bug 1303). A link now needs recent reads and unrefused sends.
- That a forwarding thread needs no hellos. It learns of its own stalls from their times, so `neap sla` missed a pause of 300 ms. While the host sends, up to 40 a second now take the socket. The figures above are from before that.
- That a rule at the `netdev` egress could stand in for a lossy tunnel. Redirected packets skip those too.

Turning UDP GRO off would also keep runs to one way, but costs the ends their batches, and does nothing on veth. Hop limits do it at the sender. Their effect on a real WireGuard interface is untested.

## The mechanism in 0.5.0

The design page had these details until it was cut down to what an operator sees.

### Order

After a packet has gone to the daemon, later ones of its flow follow it until the daemon has dealt with all of them. A run counts as every flow of its link and destination. A piece hides even its destination, so all of the link's packets follow it, and their flows then come back one by one. If the daemon never catches up with a flow, that ends a second after the last packet that needed it, and a few may then be reordered.

A host merges datagrams into runs, and the program relays a run only if all of it goes one way. So senders give each way an outer hop limit of its own, which keeps hosts from merging them.

### Counts

The program adds to the links' counts of packets and bytes. A hello must be answered with the count of the data before it. So it takes the ring only while the daemon has read all of that, and otherwise the program notes its own count as the hello passes. The program also drops the datagrams that a tunnel has repeated, by a memory that it shares with the daemon, and leaves those with a wrong checksum to the host.

Relief needs the rate of each ingress and destination on a tunnel. The program reports those through a second ring, in sums over at most 8 ms. A tunnel that the core paces is closed to the program, so that its queue sees every packet.

### Built-in tunnels

On those the program relays hop messages, and leaves all others to the daemon. It runs on each interface that such a tunnel's control packets come in by. It checks a message on a copy, takes the same step as for any packet, and masks the header with the next tunnel's key. A sealed packet also changes between the two kinds of tunnel, and between IP versions.

- **Keys.** The daemon lends it the keys in use, with their counters and replay windows. It overwrites each when the session retires it.
- **The way out.** The program sends frames straight to the interface. Every second the daemon sends a datagram of its own, and has the host show the frame that it made of that. Only if routes and neighbours predict that frame, so that no NAT or IPsec applies, does the program get its headers. It loses them when the peer moves, when a route or a neighbour changes, or after 2 s without a check.
- **Runs.** A sender ends a run where the way changes, and gives each run the next of 191 hop limits. The program checks all of a run before it changes any. A run with one odd message goes to the daemon, and so does one that would change its kind of tunnel.
- **Order.** Pieces take hop messages, so the program sees them. A key's first message goes to the daemon too, unless another key was in use a millisecond ago, as encrypted packets of its flow may be there.

This part of the program is loaded only on a node that relays and takes a policy, unless all its peers are interfaces as it starts. It is attached only once a tunnel carries sealed packets.

### XDP

With `xdp`, the stage that takes hop messages is compiled a second time, and runs in the drivers of the uplinks. It has the same memory, so the lease, the keys, the windows and the counts are those of `tc`. It relays a message only onto a card that the kernel says can send XDP's frames. It passes all else on untouched, and `tc` then decides as if there were no XDP.

- **Order.** A frame that XDP has passed on may wait in the driver before it meets `tc`. So XDP notes its hop counter under its flow, and `tc` notes the last counter that it has seen. XDP passes on whatever would overtake such a frame, or one that `tc` has sent to the daemon.
- **Counts.** A hello meets both programs, and each adds what it has itself relayed before it.
- **Death.** Only the daemon holds the link to the driver, so the program goes with it.
