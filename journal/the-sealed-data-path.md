# The sealed data path, and a lab that cannot read it

The problem: relays, queues, waits, pieces and the lab all grew up with readable payloads. Each had to go on working from the header alone, and an unsealed fleet was to pay nothing.

## One gate

A packet is sealed as it is written into the outbox or the paced queue, and opened before anything else reads it. Opening leaves an ordinary datagram. So sources, tenants, protection, blocks and the waits for restarts needed no change, and there is one place that refuses.

| choice | options | why |
|---|---|---|
| how a relay knows | a critical option, as the header's design foresaw; a bit in the first byte | The bit costs no byte and no walk in the kernel, and 0.4.1 refuses such a datagram. It lowers the most slots from 62 to 50. |
| where the session and counter lie | behind the payload; in front of it | Behind was the first plan, as opening then only cuts the end off. But a hop message masks only its start, and the underlay could have sorted packets by their two ends. |
| where first packets wait | a new queue; the lines that wait for restarts | The lines already keep order, as a key comes only with a new snapshot. A node that never answers would have filled them, so one node's packets take at most what is still free. |
| `traceroute` | the egress answers; the ingress keeps each packet with a low TTL; the relay sends the packet back | The first fails just when the path is broken, and the second needs a table. With the third the ingress opens its own packet, which also proves that it was sent. |
| ICMP errors | from any node, as before; only from the node that speaks for the quoted destination | With the first, any relay could still end others' connections under its own seal. |
| the MTU | 1,320 for every sealed fleet; only where there are interfaces | Built-in tunnels have room for 1,350, which IPv6 inside VXLAN needs. |

## What running all tests sealed showed

`NEAP_SEALED=1` runs the tests of whole nodes sealed. Of the 420 without a policy that ended, 34 failed. Most read or alter payloads on the wire, or need a relay of 0.4.1, but not all were examined.
One was a fault of unsealed fleets too, which 5 of 8 other seeds showed: a question about an anycast connection was lost while its node restarted. A node's own messages now wait as its host's packets do. Three were about the paths that handshakes take.
Two more tests never ended, which was long taken for a busy machine. It was a deadlock: a packet that left a waiting line caused a carrier, which was to wait too, while the thread still had the lines locked.

## The lab

The shaper wrote each probe's path into the probe. A sealed packet is known by its tag from hop to hop, but nothing on the wire says which probe it is.

| option | verdict |
|---|---|
| daemons log their keys | exact, but it puts a way to leak keys into the product |
| a serial number in the DSCP or the TTL | the DSCP picks the class, and a low TTL would hide loops |
| guess at the first hop, by order | a pause and an outage look alike there, and a wrong guess invents stalls, which excuse |
| name each packet afterwards, from what was delivered | chosen. The clients' counts stay exact, and only journeys within one flow can be swapped |

Unsealed runs keep the marker in the probe, which is exact, costs nothing new, and also serves babeld and runs on many machines. On four nodes with a cut and a crash, one run each, the longest outage was 0.604 s unsealed, 0.600 s sealed, and 0.591 s sealed on built-in tunnels. Loss was 2.14%, 2.10% and 2.10%.

## Instructions for each packet

By `scripts/count-instructions`, one run each, on built-in tunnels whose packets are small and bundled.

| build | both ends | relay |
|---|---|---|
| d18e2f61 | 7,428 | 3,811 |
| with sealing built in, and unused | 7,524 | 4,110 |
| all inlined, and the header copied as it came | 7,552 | 4,092 |
| the header never taken apart | 7,577 | 3,737 |
| that, sealed | 11,289 | 3,991 |

The guess that calls and small copies were the cost was wrong: inlined, the same instructions moved fields to and from the stack. So a packet that keeps to its slots now takes the kernel's step on its bytes, and all others the general way.
Over half of what sealing adds at the ends is the cipher's, whose fixed cost outweighs a small packet's bytes. Here the sealed packets are bundled, so the relay still decrypts.
