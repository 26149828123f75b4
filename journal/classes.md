# Classes

A call marked EF lost 79% beside 32 backups inside VXLAN, on a tunnel of 20 Mbit/s. The queue took the backups for UDP that cannot slow down, and nobody could say what matters.
It now loses nothing, in five runs of five. The backups get 15.2 Mbit/s, where they got 16.3. Looking inside VXLAN and the built-in classes were only measured together.

## Classifying

One dissector gives paths, classes and queues their flow and its kind. The allowance for outer DSCPs stays apart, since it guards hellos on tunnels that have no queue too.

| question | choice | why not the other |
|---|---|---|
| where a flow's class is remembered | in each thread, by flow and DSCP | The flow table is shared, and is full just when flows are many. Programs may mark a socket after its first packet. |
| finding the class | bit vectors | A scan costs each new flow a thousand rules. It was not built. |
| inner or outer headers | either, but plain `protocol = "udp"` only inside | People write both `ports = [4789]` and their containers' prefixes. |
| a hidden class | a search over the union of all earlier ones | Comparing pairs misses two ranges that cover a third. Reading and checking 1,000 classes takes 40 ms. |

## The queue

High priority goes first for half of the pace, and low keeps a sixteenth. One table of turns serves the packet queue and the simulator. The turns within a priority are still modelled twice, and a test compares the two.

- Plain demotion beyond half would make a call of 60% lose to bulk only because it is marked. So firm traffic that fits still passes normal bulk.
- Admission counted on all bulk making way. Bulk that outranks steady traffic now counts as firm, or that traffic would lose packets for good beside an idle path.
- Shares are earned by bytes sent and not by time, so a late host does not bend them.

Real daemons, at a relay's tunnel of 20 Mbit/s, for 20 s:

| offered | got, Mbit/s |
|---|---|
| 8 of EF beside 40 of plain UDP | 8, losing 0.35 to 0.8% in five runs, plain and encrypted. With a relay of 0.3.0 it loses 61% |
| one TCP flow beside 16 of CS1 | 15.3 and 1.4 |
| one TCP flow of EF beside 16 plain ones | 7.6 and 7.5 |
| 40 of EF beside two TCP flows | 8.5 and 7.3 |
| 17 of EF, which only just fits, beside two TCP flows | 11.3 and 4.6 |
| 15 of CS1 over UDP beside one TCP flow | 1.6 and 14.2 |

## Shedding

Sorting lots by priority, and waiting for the answers of lower senders, was not enough. At time 0 a far sender of low priority answered with an empty offer, and two normal flows left in its place.
An owner now leaves the excess to lower priorities for the first second. Any loss meanwhile is theirs.

Of 800 seeds of the search, 34 break a verdict as they are, and 33 with random priorities. Some seeds differ either way, and no common cause was found in a brief look at four.
Without priorities, 25 scenarios gave the same reports as before. That was compared before the second of patience, which spares nothing when all flows are normal.

## Cost

`cargo bench --bench traffic`, in ns for each packet on one thread, twice each on a busy machine:

| flows | before | first version | no class | 1,000 classes |
|---|---|---|---|---|
| 1 | 20, 23 | 33, 35 | 25, 28 | 24, 29 |
| 100 | 106, 107 | 125, 124 | 92, 101 | 103, 95 |
| 40,000 | 123, 164 | 158, 151 | 101, 109 | 199, 191 |
| a new one for each packet | 434, 468 | 446, 472 | 513, 403 | 518, 597 |

The first version ran at a quieter moment, when the last row's "before" was 375 and 321. It copied a flow's larger label three times, and kept it among the counters.
A paced queue took 85 to 110 ns before, and takes 90 to 138.

A real ingress's processor time, in ns for each packet: the median and range of seven alternating runs. They show no cost, but could not show one of 3%.
The table above gives at most 80 ns, or 2%, with no class, and 130 ns with 1,000.

| | before | no class | 1,000 classes |
|---|---|---|---|
| TCP | 1,378 (1,237 to 1,494) | 1,289 (1,143 to 1,413) | 1,266 (946 to 1,374) |
| 100 flows of UDP | 3,370 (3,080 to 3,907) | 3,339 (2,761 to 3,518) | 3,098 (2,814 to 3,665) |
| a new flow for each packet | 3,920 (3,732 to 4,417) | 3,956 (3,331 to 4,312) | 3,716 (3,451 to 4,453) |

## Bug 460: a train lifts the limit under an overload

Behind a shaper with a bucket of 4 kB, trains read up to half too fast. The limit was dropped, the shaper overflowed, and high priority lost up to a tenth over 2 s, with 100 ms of delay.
I first took it for a single event at the start, and gave my new tests 12 s to settle and the median delay. It recurs, and they then failed on about half of the seeds.

The estimator holds that an overload has nothing to lose by a test. That is false when one priority is being spared, and only then does the following apply.

| after such a train | seeds that fail | a line that has really grown is calm after, s |
|---|---|---|
| drop the limit, as before | 13 of 16 | 22.6 |
| keep it, and test as rarely as under bulk | 0 of 40 | 35.4 |
| and treat it as new, with steep ramps | 16 of 40, by delay | 27.6 |
| **or start one gentle ramp, which need not outlast a policer's bucket** | 0 of 100 | 23.3 |

Bug 461 is open: those 22.6 s, with no priority at all, break the verdict on herding. The flows seem to wait for the next train, which comes every 30 s.
The test therefore compares with and without priorities, and does not ask for the verdict.
