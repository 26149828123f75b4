# Load that admission could not see

Bugs 299 to 302. Each left flows in a full queue, or behind a stalling host, beside a path with room. The work is a Claude model's.
Real daemons ran on five cores of a machine whose other cores were overloaded.

## More flows than the table holds (301)
**Problem.** At 10,000 one-packet flows a second the table of 65,536 was full, every further flow took the vector, and a third was lost beside an idle path.

**Chosen.** What has no entry is hashed into 64 buckets for each destination, and the core takes a bucket for a flow. A bucket also remembers its flows' path, which replaces the table's "incomplete until".
The case then lost nothing from 5 s on (one run).

Two things were settled on paper.

- A table that takes a new flow whenever an entry falls free would hold two thirds of that flood as flows that are over before they can be moved. They would follow their bucket without counting in it, so a move would be three times too large.
  So the table stays crowded while the buckets get 3,300 packets a second, and then empties. Sweeps are cheap in a flood for the same reason.
- Fingerprints of four bytes would keep the placing of each new flow by its quota, but only move the limit to about 100,000 flows a second.

**Cost.** Buckets are placed once, by the quota, and then move only once a minute. In that run they left the first path 95% full, where 92% is the aim.

## Tunnels that are limited in packets (302)
**Problem.** The guess was that room needs a second dimension. The trace said otherwise: traffic found the limit of 13.9 Mbit/s within a second, and trains and filler of 1,207 bytes then showed 80 and refuted it. Flows moved in, and waited out their hold.

The last two columns are of seeds 9,000,000 to 9,001,999 of the search, whose heavy flows have packets of 500 bytes.

| build | `packet-bound` 1: stuck flows, loss, p99 excess | failing | with severely stuck flows |
|---|---|---|---|
| 0.3.0 | 64, 0.28%, 6.8 ms | 78 | 20 |
| all cars as small as the traffic ("Test a tunnel with packets as small as its traffic's") | 0, 0.08%, 3.1 ms | 84 | 32 |
| at most 200 of them, and no grant until a small train has checked a line | 0, 0.07%, 3.1 ms | 84 | 28 |
| that only under 400 bytes (nearly "Send small cars only where packets are small") | 0, 0.06%, 3.1 ms | 73 | 20 |

Small cars use up the bound on cars, and the check kept relief waiting for a second. A doubt that stood on a link after light small packets had used it also lowered the capacity that new large flows were placed by:
`crowd-in-a-triangle` failed 32 of 400 draws against 5. The doubt now holds only while about that much is wanted, which gave 3.

Claims carry their packets' size, since an idle relay cannot know it.

**Result.** Seeds 1 to 6 were used in tuning, and have no stuck flow. Of the unseen seeds 11 to 16, **seed 16 has 12**. There the capacity was known, and the tunnel stayed 4% over it for 22 s until its senders' holds ended.

**Left.** With packets of over 400 bytes, or through jitter, a limit on packets is still found only by traffic.

## TCP behind heavier UDP (300)
The owner asked its heaviest senders until they carried as much as the bulk, so one UDP sender ended the round. A flow is bulk only with 1% of the load, so all senders of that much are asked, which are at most 100.
Five transfers that got 0.3 to 1.8 Mbit/s in four cases now all get 10.4. A flag for elastic traffic in each sender's meter would ask fewer, but costs every relay a look into the packets. It was not built.

## A relay under a CPU quota (299)
**Problem.** TCP used up a quarter of a core, and a game beside it had a p95 of 80 to 106 ms. The host's delay read 0 to 2 ms, since TCP's packets come just after each stall, and a stall in the middle of a backlog did not count at all.

**Measure.** A stall is a time in which a receive queue has something and is not read. Half its square, summed and divided by the time, is the mean wait of a packet that comes at random. A backlog that is being worked off does not count, or a busy host would cut its own throughput.

**Not chosen: charging that wait to the links' costs.** Our own load causes it. On a relay that is the shortest way, traffic would leave, the charge would end, and traffic would return, every minute. This was reasoned and not built.

**Chosen.** The host limits its own bulk, as a full tunnel would, and only if it stalls far more than its neighbours. Admission then moves the bulk. Only stalls that outlast the limit are charged. A host without bulk behaves as before, except that its hellos tell the larger of the two waits.

| | the game's p95 from 12 s on | TCP |
|---|---|---|
| 0.3.0 | 79 to 106 ms | 424 Mbit/s |
| with the limit, two runs | 0.7 to 2.6 ms; 3.4 to 12.5 beside another test | 1,390 and 1,341 |

**A regression** (401), found by a tester, a Claude model. Cuts went on down to 15% before they counted as vain, so a noisy neighbour cost TCP four fifths for 12 s after each spell. Two cuts that do not halve the wait now end the limit.
Between spells TCP has 83% of its rate, against 64%, and 100% under 0.3.0. A spell that ends during the cuts still passes for their success, and TCP then takes about 10 s to recover.
