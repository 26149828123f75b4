# A tunnel's tests take the way that its data takes

## The problem

The kernel's relay of 0.5.0 sent round the host's IP layer, and the tunnel's tests went through it. That layer fragments, picks routes by ports, hashes and applies IPsec. So a tunnel tested sound while its transit was lost for good: bugs 1764 to 1767, 1769 and 1776.

## What was chosen

- **Size probes leave by a socket that forbids fragments.** Whatever makes the path too narrow for the program now fails the test too, even a cause that nobody has thought of.
- **The same socket is asked for the MTU,** on `interface` tunnels as well. It is given a datagram that no path can carry, and the kernel names the MTU in its refusal. So the answer is for the tunnel's own ports, source, device and mark.
- **A limit rises only after a larger probe has passed.**
- **One record of lost batches** lies in the memory that the program shares. Either side's batches make a test due.
- **One hash.** The daemon's datagrams on interfaces have no flow label, and the program clears the hash that a packet came with.

## What was not chosen

- *A connected socket on the tunnel's port* could tell the MTU, but would take the tunnel's datagrams from the receive queues while it exists. *A netlink question with ports* needs a mirror of the interfaces for their MTUs, on the control thread.
- *Forbidding fragments on the sockets for data* would lose the daemon's large packets for half a second after each new ICMP report.
- *Relaying only sizes that a probe has proven* would spare the first 0.3 s or so of loss on a path that is narrow and has never been used. But a node's probes have a budget of 24 kB/s, so a hub with a thousand tunnels would relay large packets in its daemon for a minute after each start.
- *Sampling the host's own frames on `interface` tunnels,* as is done for built-in ones, would show an outbound IPsec policy a second late, and an inbound one never. It would also cost a datagram a second on each tunnel.

None of these was built.

## A wrong guess

Under VXLAN over IPv6 with an MTU of 1,300, the inner MTU would be under 1,280, which IPv6 does not record. The guess was that the tunnel would then fragment the tests' outer packets, and hide the hole from 0.5.0. On Linux 7.3 that underlay passes with 0.5.0 too.

## What is left

With `net.ipv6.auto_flowlabels = 3` the kernel labels the daemon's datagrams anyway, and bug 1769 remains.

## The test

`relayed_alike.rs` draws an underlay from a seed, and plays one flow over it with the relay off, on, and with `xdp`. Once the fault has been noticed, every packet must arrive in order. Its five named cases and its first seed fail on 0.5.0. Its first sixteen seeds also found bug 1844.

Lost batches had two named cases as well. That fault keeps handing a flow from the kernel to the daemon and back. With fourteen copies on four cores, 5 plays of 56 had a gap after the verdict: three lost a packet, and two had one out of order. One play failed under less load. The cause was not traced. A test of the program alone replaced the two cases, and the seeds still draw the fault.

Since probes are not fragmented, a line that cannot carry a sealed datagram of 512 bytes whole, such as one with an MTU of 576, counts as having a hole (bug 1878). Letting such probes be fragmented would bring back the program's silent loss there.
A host with `net.ipv4.ip_no_pmtu_disc` sends its data without DF, so there the probes of IPv4 have none either. With DF they locked an ordinary path at an MTU of 552.
