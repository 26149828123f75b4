# Checking paths from end to end (bugs 298 and 161)

**The problem.** A tunnel that dropped or damaged one destination's packets, under 1% of its load, left that flow dark for good. One that dropped a single size left a thin flow dark for up to a minute.
`docs/paths.md` has the rules. The options here were weighed on paper, and only the chosen ones were built.

| question | chosen | against |
|---|---|---|
| who starts a report | the ingress polls | reports that the egress sends unasked save a third of the bytes, but it cannot know of a path that was dark from its first packet |
| one dark flow among many | the poll names flows in 2 bytes each, and the egress keeps 128 KiB of last-seen times | counts cannot see one flow in 300. Sums of flow hashes are spoiled by packets in flight |
| which tunnel is at fault | leave all, then test the way round each | the relays' rates for each sender show neither damage nor a single flow |
| when to return | after blank test packets have got through | a timer puts real traffic back in the dark again and again. A true copy would pass for a revisit |
| how a test is marked | a path label | an option changes its size, so it would pass a filter on one size |

## Results

On real daemons, the flow was dark for 4.7 and 4.5 s when its packets were dropped, and 4.5 s when they were damaged. With one or two nodes of 0.3.0 on the path and no fault, nothing was lost or moved.

| | before | after |
|---|---|---|
| search, seeds 0 to 3,000: failed | 108 | 100 |
| flapping, Locality, herding, Repair | 19, 15, 82, 2 | 19, 15, 74, 2 |
| severe flaps (networks) | 35 (5) | 56 (7) |
| family `hosts`, 400 seeds: failed; swings (networks) | 53; 4 (3) | 47; 19 (2) |
| `ports`, 24 draws: mean p99 in ms, stuck flows, flaps | 22.7, 12, 6 | 22.7, 16, 3 |
| control bytes a second for each node: `small-faults`, `small-peak`, `world-300` | 2,803, 7,257, 5,573 | 4,278, 8,608, 8,334 |

The search has no fault that only this check finds, so it shows only the absence of harm. Of 16 newly failing seeds that were replayed, one had a verdict (below). The rest were redrawn by the extra control packets. `bursts` gave no verdict.
These runs were made before the first two faults below were mended.

Control traffic grows by about 100 bytes a second for each pair of nodes that talk. Receipts that leave out unchanged figures would cut that.

`cargo bench --bench streams`, on a machine with two or three runnable threads for each core, gave 10 to 19 ns a packet at the ingress and 10 to 22 at the egress for up to 16 paths, and 17 to 29 for 1,024.
Three threads on the same paths gave 12 to 69. The aim was a few. Each path in a batch costs a second look-up and an atomic addition, which counters with one writer would save. Relays pay nothing.

## What went wrong

- **A stale suspicion.** In seed 53 an overload's bad intervals stayed on record after its flows had left. When the trace no longer showed an overflow, the empty path was called dark. Loss must now go on while the traces find nothing.
- **An endless loop.** With a stale map, the way out led through a dead node. It was dropped at once, the flows fell back on the dark path, and escaped again in the same instant. One seed in six of a test found it. The search now uses the latest reports, and escapes are 0.5 s apart.
- **A slow second escape.** Flows whose way out failed waited for the route's next refresh.
- A lock-free map for the streams made an idle flow table too large for its test. A mutex that only a stream's first packet takes is smaller and simpler.

The stamps and the figures in receipts have since been replaced: see [what flows met](sla.md).

## An attempt at one damaged flow among many (bug 298)

The egress verified one packet of each flow in each half second, and took a flow without an intact one for silent. The ingress did the same, and excused flows that the host itself had damaged. In virtual time, a damaged flow among a hundred sound ones then left its path on all of 9 seeds.

It is not in the product yet. It costs two checksums a second for each flow at both ends, which was not measured, and it has not run on real daemons. It does nothing for a flow that is only partly lost, which needs counts by flow in the receipt.

## Counting single flows: an attempt at bug 298, not kept

A flow that is damaged or partly lost goes unnoticed while most of its stream arrives. A developer, a Claude model, built two more notices for that. When a stream had lost a tenth of some flow's packets, the ingress asked for that flow's count, and judged it as it does a stream. The egress counted flows only for 14 s after such a question.

On four real daemons, a flow that lost 80% beside a sound one left after 11 s, and returned once the path had mended. Without the change it stayed. In whole nodes a damaged flow among a hundred had left within 20 s, but one that lost three in four had not within 10 s.

The first build kept a flow's evidence after it had left. `allowed_flows_leave_a_dark_path_whose_relay_has_tenants_and_refused_ones_do_not` then failed on 4 seeds of 12, and in the run that was read, 64 refused packets arrived. With that mended, it passed on all of 40.
The change was left out because its false verdicts, its control traffic and its cost to forwarding had not been measured. The approach itself seems sound.

## The mechanism in 0.5.0

The design page had these details until it was cut down to what an operator sees.

### What is counted

A *stream* is the packets from one ingress to one destination with the same path and priority. Both ends count each stream, and the egress remembers when it last saw each flow.
Stamps give the figures above. One packet in 100 ms has its checksums verified, and all do for 10 s after a wrong one. A damaged packet is forwarded, but not counted.

The ingress polls each node that it sends to, and gets a receipt. It does so every 3 s, or for thinner traffic about every fourth packet and at least every 9 s. The two take about 45 bytes, plus 2 for each flow and about 35 for each class. A node sends at most 500 polls a second.

### When a path is dark

Heavy loss or a silent flow brings faster polls, each with a trace of the path. After at least 2.2 s of loss, the path is *dark* for some kinds of flow:

| kind | evidence | new flows |
|---|---|---|
| one flow | nothing of it has arrived, in more tries than chance explains. Packets within an eighth of a second are one try | |
| a *service*: a protocol and a port, on one address or on any | the same for its flows together, so calls and single queries get a verdict too | keep off the path |
| a priority | its stream has surely lost over half, and not just because of one silent flow | keep off the path |
| all | the same, while no other priority arrives | keep off the path |

Any verdict covers the flows and services that have been silent with it for a second.

There is no verdict without a receipt, if either end runs late or restarts, or if the path changes or has a known fault. On a path that has been full or queueing in the last 4 s, only the loss of nearly everything counts. If it overflows, that must be more packets in a row than its excess load can explain. Packets with a TTL under 32 are not expected to arrive.

### Leaving and returning

Each route keeps one table of its dark paths, with the kinds of flow that each fails. All tunnels and relays of such a path are *suspects*.
Those flows move to the path with the fewest suspects, or else to a last resort that delivers them. As with any repair, they ignore the hold and ask for no room. They keep to detours meanwhile, so no relay can lead them back. A route leaves at most four paths in a minute.

Test packets then try the way round each suspect, and the dark path itself. They have the headers and size of a flow that suffered, or once those have ended, of new flows of their services, and after a minute without any, of their priority. They carry noise and are never delivered. None crosses a drained tunnel that the flows avoid.
A tunnel or relay that passes ten of them is open again, and so is the dark path a minute after the verdict. Flows on a last resort may return at once, but only once in ten minutes. Real traffic never tries a path first. A fault is also forgotten once its flows have been idle for a minute, or a suspect down for as long.
