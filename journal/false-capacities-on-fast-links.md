# False capacities on fast links

## The problem
`scripts/bench-forwarding 1 neap` gave 7 to 9.6 Gbit/s of relayed TCP at 1788d2f. At d47d34a, after the rewrite of `link/capacity`, three runs
gave 0.54, 9.5 and 0.77. Direct TCP was a fifth lower too. Relayed TCP runs 2 s after a flood of 100-byte packets, and sat at just the flood's bit rate.

## What was wrong
A build that printed every interval (load, loss, queue, line rate, limit and pace) showed that the guess, a limit taught by the flood, was only part of it.

1. **The far host's drops taught a limit.** 90f86b1 had just mended that for a host that owns up to them, and after it the collapse did not come back in any run.
   But a middlebox or a cloud's allowance of packets a second owns up to nothing, and nor does 1788d2f.
2. **The limit was not given back.** The rest between probes grows fourfold after each one without news. Probes by the flood's own small packets counted. So did
   probes on an idle link whose limit is beyond the 250 Mbit/s of padding, which test nothing. TCP then waited out a rest of up to 30 s.
   This was found by reading, and then shown in simulation: TCP stayed at 39 Mbit/s behind a host that could take 200.
3. **Trains found line rates that were not there.** A train gives an upper bound only if it was sent faster than it arrived. What was sent was taken
   to be the cars plus the *mean* load. TCP comes in bursts, so a train that left in a lull seemed to have met a bottleneck. A veth pair carrying 12 Gbit/s had
   "exact" line rates of 3.9 to 8. Above 2.5 Gbit/s traffic skips the flow queue and is not known to be bulk, so it passed for a flood at twice the line rate, and was paced.
   It was then seen to be bulk, and let go: 12 and 5 Gbit/s in turn, 100 ms each. This was the loss on the direct path. I had blamed the flow table.
4. **So did trains to a host that was dropping data,** since it counts only the data that it reads. One false line rate was left in the traces after 3 was mended, and it was this.

## What changed
- A train counts the data that really left between its first car and its last. That is compared with the arrival rate without the longest gap, so a stall does not count as a bottleneck.
- A train to a host that owns up to drops gives no upper bound.
- The schedule remembers the size of the packets that last tested a limit, or zero if the test fell short. Traffic that fills the limit with packets over twice that size gets a probe at once.

Not built: dropping the limit when packets grow. It would be faster by a second or two, but a real policer would have to be found again, with loss, whenever a download followed a flood.
Nor a second limit in packets a second: one experiment cannot tell which kind it has met, so it would need the same probe.

`crates/sim/tests/capacity/host.rs` has the slow host, and fails without the third change. With and without all three, at f43cd03, the summaries of `policer`, `cross-traffic`, `shared-uplink`, `ramp`, `copies`, `replicas`
and `neap-lab search --seeds 0..100` were the same, byte for byte. That says little of trains, since a simulated one leaves in no time.

## What each step gained
Gbit/s of one TCP flow on two VMs with 8 cores of an AMD EPYC each, under Linux 7.3. The builds before and after the change of trains printed their intervals.

| build | runs | BBR direct | CUBIC direct | BBR relayed | CUBIC relayed |
|---|---|---|---|---|---|
| 1788d2f | 13 | 5.4-10.8 | 11.3-13.4 | 5.7-7.1 | 6.5-7.1 |
| 92863d4 | 4 | 8.2-9.1 | 8.1-10.0 | 4.8-6.0 | 4.6-6.3 |
| trains count their data | 3 | 8.4-9.2 | 9.3-11.1 | 5.6-6.7 | 6.2-6.9 |
| all changes, and one prefix lookup for a run of packets | 6 | 8.9-10.0 | 11.2-12.1 | 6.1-6.7 | 6.6-6.9 |
| that, and threads never leave a crowded core | 6 | 9.2-10.3 | 10.4-12.4 | 5.2-6.7 | 6.1-7.0 |
| that, and no flow queue without a pace | 6 | 9.2-10.9 | 11.1-14.0 | 6.2-6.8 | 6.7-7.6 |

The last two are within the noise, and both things have their uses, so they stay. The lookup was 1.5% of a profile of the whole machine, and was not timed by itself. The flow table is not among
its first 36 functions. The checksum is 3%, and the cipher 25 to 30%.

## Against 1788d2f
`scripts/bench-forwarding 1 neap`, five runs of each in turn, on an idle VM with 32 cores of an AMD EPYC under Linux 6.18. Each cell is the median, then the range.

| | 1788d2f | f43cd03 |
|---|---|---|
| BBR, Gbit/s, direct | 10.1 (7.8-10.3) | 9.6 (8.4-10.3) |
| relayed | 8.0 (7.0-8.6) | 7.6 (7.3-8.4) |
| CUBIC, Gbit/s, direct | 13.7 (8.8-15.2) | 9.6 (8.5-14.1) |
| relayed | 8.1 (7.6-10.4) | 10.0 (6.5-10.5) |
| 100-byte packets, thousands a second, direct | 191 (168-235) | 191 (180-193) |
| relayed | 198 (162-255) | 220 (206-234) |
| p99 round trip when idle, µs, direct | 201 (199-267) | 299 (277-323) |
| relayed | 378 (343-417) | 419 (345-457) |
| p99 round trip beside BBR, µs, direct | 424 (386-453) | 517 (503-602) |
| relayed | 938 (808-1540) | 1100 (1040-1210) |

Four runs of each at 22c8671, on another such VM, went the other way on the direct path: BBR 8.0-8.9 before and 8.5-9.9 after, CUBIC 7.3-12.9 and 10.7-13.9. Relayed BBR was 7.6-8.1 and 7.2-7.4.
Direct CUBIC has a slow mode, at 7 to 9.6 Gbit/s with no queue, which each build was in for three of its nine runs.
On the 8-core VMs, the medians of eight runs of 1788d2f and of 3d9e26d were: BBR 9.6 and 9.3, relayed 6.6 and 6.2; CUBIC 11.6 and 11.4, relayed 7.0 and 6.7; small packets 142 and 162, relayed 118 and 153.

Debian 12's wireguard-go passed 0.5 to 0.8 Gbit/s, but it is of 2022 and has no offloads. A current one was not measured.

## What is left
Relayed BBR was 4 to 7% slower by the median in all three series, and the direct p99 round trip up to 0.1 ms longer. The cause is not known. The hellos, trains and flow queue that now follow a surge are the first suspects.

Traffic that skips the flow queue is counted as firm. On a real line of over 2.5 Gbit/s, a download that fills it passes for an overload.
