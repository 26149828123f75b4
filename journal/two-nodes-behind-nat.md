# Two nodes behind NAT

## The problem
Two nodes behind NAT took 82 ms there and back by a relay, and 4.6 ms when they were told the addresses that the relay saw. The finder of tunnels left out every pair in which neither had an endpoint.

## Options
Only the last was built.

| way | weighed |
|---|---|
| each node's record has its outside address, and both call until they meet | It needs no errand. But a Linux NAT with an open `input` chain tracks a stranger's datagram as a connection of its own, and then gives its host's call another port. Calls that are repeated keep that entry alive for good |
| each first sends a datagram with a TTL of 2, which opens its own NAT and dies before the other | It fails where the two NATs share a segment, and a path would need a TTL in every back end |
| one times the other by half an errand's round trip | One sample, through two control threads, has to be right to 2 ms |
| both call at a time on their virtual clock | Kept. That clock is already in step for `neap sla`, from the least of many round trips. It is as wrong as the overlay's path is uneven, and then only a NAT that drops strangers' datagrams is sure to work |

Every question to such a node is preceded by a meeting, unless the tunnel is up. That costs an errand where the NATs are still open, and saves a rule about how long they stay so.

## The wait
No tunnel opened in the first 30 s, so that a large fleet could measure its paths first. Three nodes need not wait for that. At a start the wait is now 6 s and three measurements for each relay, up to the same 30 s, so fleets of 32 relays or more are as before. I first shortened the wait after a lasting failure too, and a test caught that: known paths are measured only every 30 s.

## Measured
Three real daemons on a busy machine, behind the kernel's `masquerade`, 20 ms from the relay and 2.3 ms apart, with 50 pings a second. The wait's fixed part was 10 s then.

| NATs | direct, after the daemons' start | lost | round trip |
|---|---|---|---|
| drop strangers' datagrams; unsealed, sealed | 29.0 s, 28.0 s | none of 1,900 | 81 ms, then 5.4 |
| accept them; three runs | 28.0 s, 28.0 s, and not within 47 s | none | the same. The third had its tunnel, and its route had not taken it. I did not trace why |
| `fully-random` | never | none | 81 ms |

With 6 s, two runs behind NATs that drop and six behind NATs that accept were all direct after 23.9 to 25.0 s, and lost nothing.

The tunnel outlasted an orderly restart of one end and a kill of the other.
