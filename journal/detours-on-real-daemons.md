# Detours and capacity on real daemons

**Problem.** Detours and the new capacity were tuned in the simulator, whose traffic is fluid and whose hosts never stall. We ran the same
scenarios with `neap-lab run`, and followed each disagreement to its cause. Nearly all came from one thing: a real host stops for 20 to 100 ms now and then, and catches up.

The machines are 8-core AMD EPYC VMs under Linux 7.3, with up to four small runs side by side on two cores each. Their hosts were shared, and their speeds differ by up to twice.
Release builds, with these commits:

| name | commit |
|---|---|
| A | 92863d4, before any of this |
| B | b55e052, with an early draft of the first fix below, under A's lab |
| C | 90719a1, with the first three fixes |
| D | 68763e9, with four |
| E | f43cd03, with the next two as well |
| F | dfa594e, which is E with routing on each direction's delay |
| G | F with more lines and the sixth fix: 24d429a, less e5b8d0d |
| H | 24d429a with a steady share, which is ab93c51's change |

## What was wrong

**1. Single flows of a flood starved.** `port-flood` broke Repair in all three runs of A: flows of the flood got nothing through for 16, 38 and 45 s. Even arrivals keep
their phases, so a sharp limit drops the same packets in every period. A unit test showed 282 of 500 flows with nothing at all.

| queue | longest gap of a flow on real daemons, s |
|---|---|
| sharp limits (A) | 15.6, 37.6, 45.0 |
| limits blurred by up to a quarter, and one packet in four spared in a long line of sparse flows (C, E) | 7.0, 7.5, 6.2; 9.2, **10.7**, **10.1** |
| that, with 8,192 lines for 1,024 (G) | **13.4**, **11.0**, 8.5 |
| that, with a share that does not follow each coming and going (H) | 4.1, 3.8, 3.6 |

Chance alone gives about 3.3 s. We took the second row for a cure until its fourth run. Then we blamed shared lines, whose first packet bears the drops: more lines evened the unit test out, and did nothing for real daemons.
The unit test lacked the other sender. The flood's share of memory halved whenever a game's packet waited, and the games' period and the flood's meet every 320 ms.
Blurring downwards, and sparing every sparse line or every second, each broke a test in which games must lose nothing beside bulk. A crowd far larger than the lines will be unequal again.

**2. A paused relay sent by its old table.** One run of `small-churn` relayed five packets straight after a pause of 15 s. The table's age was checked once for a batch, and SIGSTOP mostly takes hold as
one of the batch's system calls returns. Now it is checked before each. With four starved relays paused 52 times a run, early relays went from 62 and 86 (A) to 0 in four runs (C).
A pause in the few instructions between the check and the call can still let that call's packets out. User space cannot close that.

**3. Catching up passed for a surge.** After a stall of 30 ms the next 100 ms carry 30% more. A tunnel at 90% shed a third of its flows for a minute, and `shared-uplink`, which rests in the simulator, moved about once a minute on each route.
The meter now takes what was missing in a lull out of the burst that follows. It does so only to decide on a jump: taken out of the mean too, it would bias random arrivals low.
The first version let a slight chance lull expire in the middle of a stall.

**4. The stall itself passed for room.** Eleven minutes into `policer`, 2 Mbit/s were granted on a tunnel with none to spare, and lost 6% for the minute of their hold. A fall that nobody agreed to now frees no room for half a second.
To bring 3 and 4 on, we held the tunnel before the policer up for 50 ms every 1.37 s:

| build | loss from 30 s, % | flow-seconds slow, % |
|---|---|---|
| A | 12.7 | 34 |
| C | 0.006 | 25 |
| about D, twice | 0.008, 0.011 | 24, 25 |
| E, twice | 0.007, 0.011 | 0, 0 |

This does not show what fix 4 gains by itself: C's false shedding left so much room that no false grant could hurt. In the search's seeds 0 to 2,000, 147 failed with it and 140 without.

**5. The lab dropped bursts.** Its interfaces held 500 packets, and a train or a backlog is more. Three runs of the herd lost 587, 286 and 61 packets at the start, exactly their interfaces' drop counts. They now hold up to 16,384.
The lab also could not restore an old disk once the daemon's state had a folder in it.

**6. The pacer dropped packets on a tunnel that was 88% full.** It ran a trial for a second, and found a limit, on a tunnel that had lost nothing. Data can leave between the reading of a hello's count and the hello. So an interval
shows a negative loss, and the next ones make up for it: −31, 24, 1, 6 is from a real run. Three such intervals look like a policer. On a busy host, 59 of 872 intervals gained over two packets. What arrived early
is now carried forward. We saw the race, and inferred the trial's cause from its length. It came once in several runs, and F's three runs were clean without the fix, so G's are no proof.

**Idle virtual cores wake slowly.** About half of A's runs were invalid, while those beside busy loops were not. With `/dev/cpu_dma_latency` held at 0 most runs are valid. All runs from B on have that, and a few of A.
Seating a single machine's daemons was worse than leaving them free.

## Results
Every run that had ended is listed. Eight more of half an hour, on C and about D, and three of `equal-jittery-paths` had not. Loss is from 30 s on, in percent, and p99 is the last minute's excess in ms. A star marks a run that was invalid for the lab's lateness, and bold one that broke a promise. The simulator is G's.

| scenario | simulator | A | later |
|---|---|---|---|
| `shared-uplink`, loss | 0 | 0, 0\*, 0; half an hour 0\* | B 0; C 0, 0, 0; E 0, 0, 0; G 0, 0, 0 |
| `cross-traffic`, loss | 0 | 0, 0, **0**\*; half an hour 0\* | B 0; E 0, 0, 0; G 0, 0, 0 |
| `policer`, loss | 0 | 0.008, 0.009, 0.015\*; half an hour **0.21** | E 0.008, 0.007, 0.011; G 0.009, 0.010, 0.009 |
| `ramp`, loss | 0 | 0\*, 0, 0\*; half an hour 0 | E 0, 0, 0; G 0, 0, 0 |
| `port-flood`, the games' loss | | about 0.1 in the one run read | about 0.1 in C's and H's six |
| `copies`, Mbit/s / p99 | 437 / 0 | **350 / 51**\*; for 100 s 360 / 47\*, 385 / 8.9 | B 386 / 8.1; E **346 / 15**\*; G 385 / 5.2 |
| `replicas`, Mbit/s / p99 | 558 / 0.2 | 485 / 4.0 | E 486 / 9.2; G 483 / 8.8 |
| `herd-sessions` at 0.1, Gbit lost / p99 | 0.27 / 9.1 | 0.22 / 18\* | B 0.34 / 10; E 0.22 / 15; G 0.28 / 11 |
| the same under `babeld-fast` | | **29 / 116** | **28 / 115** |
| `funnel-sessions` at 0.015, loss / p99 | 0.0014 / 5.7 | | C **0.005 / 17**; E **0.005 / 21**, **0.010 / 69**; G **0.14 / 308**\*; B for 70 s 0.002 / 13 |
| the same at 0.01 | | | B for 70 s 0.002 / 21; G 0.004 / 15 |
| the same at 0.02 | | two runs lost a quarter or more, and were stopped | B for 70 s 0.003 / 39\* |
| the same at 0.02 and 0.03, on four or six machines | | **0.005 / 21**\* | B 0.017 / 20\*, 0.001 / 16\* |
| the same under `babeld-fast` | | at 0.02 **0.20 / 99**\* | at 0.015 **0.11 / 83** |
| `small-faults` at 0.02, outage p50 / p99 in s | 0.23 / 0.68 | **0.25 / 0.69**, for one flow's Locality | B did not run; C 0.25 / 0.75; D 0.25 / 0.67; F 0.24 / 0.58 |
| `small-churn` at 0.1, the same | 0.30 / 2.65 | **0.40 / 2.99**\*, 0.32 / 2.67, 0.32 / 2.65\* | C 0.33 / 2.64, 0.32 / 2.72; E 0.33 / 2.72; G 0.32 / 2.72 |
| `herd-small` at 0.1, calm after, s | 2.0 | 2.6\*, 1.6 | E 1.0; G 1.6 |
| the same beside four busy processes | | 1.6, 2.0 | C **171**, 1.8, 1.7; D 2.4, 166, 2.3; F 2.2, 1.8, 1.9; G 2.5, 1.8, 1.5, and 2.3 in a minute's run with tracing |
| the same at 0.2 | | **never**\*, 1.7; one seated run was stopped | E 2.4\*; G 2.0, 1.3, 2.3 |
| the same at 0.25 to 0.5 | | **never**\*, 2.9\*; 0.5 was stopped | B 1.8\*; E 1.8\*, **never**\* |

The run of 171 s lost 519 packets in one burst, before fix 5. That of 166 s is fix 6.

| partial failure | result, three runs each |
|---|---|
| `black-hole`, `size-hole`, `black-hole-bulk`; plain and encrypted (C) | dark for 0.46 to 0.61 s, and then no loss. One of the 18 was invalid. A's six, five of them invalid, were alike |
| the same with an nftables rule (B) | dark for 0.40 to 0.61 s, and then no loss. Traffic was back 12 to 14 s after the rule went. The judge knows of no hole, so it calls the way round slow, and after a trial hole of 20 s (A) the return a flap |
| `loss-after-a-move` (B) | calm after 1.8, 0.8 and 0.9 s; A's one after 1.1 |
| `lossy-tunnel-returns` (B) | dark for 1.4 s at most |
| `slow-relay` (B, and once A) | moved about 4 s after the throttle, and `neap why` names a wait of 20 to 23 ms in the relay |
| `idle-leaf`, `delay-spikes` (B, and once A) | no flap, and no epoch ended |

The later half-hour runs lost nothing on `shared-uplink`, `cross-traffic` and `ramp`, and 0.014% on `policer`. In the set before them, on C, `cross-traffic` had 3 flaps and no loss, for a reason that was not found.
Three half hours of `equal-jittery-paths` had 1, 0 and 0 moves.

## Where the two still differ
- **`funnel-sessions` has about three times the simulator's p99 at best, and broke promises in every whole run at scale 0.015.** The worst daemon then waited for a core 34 to 83% of the time. At 0.01 it waited 6% and all held, but a packet takes 2.6 ms to send. We did not separate those from routing. The
  flaps that we looked at were a next hop leaving and returning within a second. Over four or six machines, all three runs were invalid for lateness between them.
- **Bulk is counted differently.** The simulator gives bits on the wire and the lab TCP's payload. In `copies` all three tunnels were 98% full in both.
- **The herd's outage reads 0.25 or 0.93 s.** In a run with 0.93 the routes were repaired as early as in one with 0.27. We think that the pacer's first drops come before the lab's half-second sample calls the tunnel full, and so count as darkness. We left the stricter reading.
- **Beside other people's traffic a noisy host can set the limit too high.** Once it was 30 Mbit/s for 20, and two probes kept it. Traffic returned, and left again within its hold.
- **A host that is truly out of processor time breaks Repair, flapping and Locality.** Control traffic then rose to 0.4 to 2.6 MB/s a node.
- The herd at full rate is beyond eight cores, and has only two sites to spread over machines.
