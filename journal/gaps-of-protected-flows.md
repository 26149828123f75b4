# Gaps of protected flows

With two paths, a protected flow should have no gap over 50 ms through a cut, a relay's death or a pause. Bugs 687 and 645 broke that, and the lab's figure for it was too kind.

## Bug 687: a missed mend

After a gateway's pause, copies still shared a relay with their originals. The guess was that a refusal of 15 s outlasted the 4.2 s for which a mend excuses a change.
**That was wrong.** A log of each choice on real daemons showed no refusal, and no choice either. The route had improved its poor pair just before the gateway returned, which started its hold.
Its next review came 8 s later, when the excuse was over. A mend now brings that review forward. In a small simulation, 6 of 18 times of return had a gap, and now none has.

| option | others' p99 excess on `small-faults`, four seeds, ms |
|---|---|
| before | 1.57, 1.66, 1.52, 1.71 |
| hurry every pair ("Choose protected flows' paths again when a tunnel comes back") | 1.89, 1.89, 1.71, 2.03 |
| **only those that share a relay or lack a path** ("Hurry only the pairs that do not lie apart after a mend") | 1.66, 1.56, 1.57, 1.89 |
| refusals of 2 s on a path that is settling, by itself | 1.57, 1.61, 1.52, 1.71 |

The brief refusals gained nothing measurable. They stay because the longer ones can outlast an excuse.

**Bug 775** came with this fix. Moving the next choice made a route forget that it awaited a survey, so its first copies were a second late.
It showed as an overhead of 0.877 on `small-churn` where there had been 0.896, and that is 0.900 now.

## Bug 645: a route on hold

| option | verdict |
|---|---|
| Starting copies is no change | On paper. It would loosen what counts as a flap. |
| A failure of the second path ends the hold | On paper. The originals could then change twice on the wire with no event on their paths. |
| **The change that starts a hold also adds a standby path, and evicted copies keep theirs as one** | Chosen. The path enters the table with that change, so the judge counts flaps as before. Copies start once it grants room. |

Three small cases had gaps of 0.21, 0.21 and 0.19 s, and now lose nothing. By itself it took the time without a second path on one `bursts` network from 3.2 to 2.2%, and changed little on `small-faults` and `small-churn`.
It was not tried by itself on real daemons.

**It is only partly mended.** Evicted copies wait 15 s, and cannot take a third path within the hold. There is no standby if a group's route starts the hold, or for more than 80 routes at one instant.
While copies wait for their standby, they follow their originals only if that path has a price for loss.

## Bugs 776 and 777: the judge

An outage went by the times of sending. On real daemons, a second path that is 110 ms slower read 0.001 s, and now reads 0.111. The simulator adds the paths' delays without their queues, so it is still kind under overload.
Copies also hid originals that stayed dark for over 10 s. Repair's verdict now takes the worse of the flow with and without them.

## Shared relays at peak

On `small-faults`, three in four of the gaps that lost packets had both paths through one relay. These are the sums of ten seeds, with 1,700 flows hit.

| a shared relay counts as | gaps over 50 ms with loss | without loss | longest, mean of seeds, s | raw loss, % |
|---|---|---|---|---|
| 60 ms | 66 | 95 | 0.64 | 0.044 |
| **150 ms** | 14 | 181 | 0.24 | 0.022 |

So there are more gaps over 50 ms, but they are shorter and lose half as much. Where the way round is too slow, a second search with a quarter of the charges finds a path that shares relays.

## Figures

```sh
gunzip -c NAME.json.gz | jq '.flows |= [to_entries[] | .value + if .key % 10 == 0 then {protect: true} else {} end]' > tenth.json
neap-lab sim tenth.json --seed SEED --report report.json
neap-lab search --family protected --seeds 0..300
neap-lab run SCENARIO --report report.json
taskset -c FOUR_IDLE_CORES scripts/check-promises OLD_NEAP 3
```

In the simulator, before and after. Flaps are sums over the seeds, and the rest are means. The two builds also differ by other work. No run had a duplicate or a revisit.

| | seeds | protected: raw loss, % | p99, ms | overhead | longest gap, s | others: raw loss, % | p99, ms | flaps |
|---|---|---|---|---|---|---|---|---|
| `small-faults` | 1 to 10 | 0.044, 0.022 | 2.5, 2.6 | 0.98, 0.98 | 0.64, 0.27 | 0.100, 0.101 | 1.61, 1.61 | 0, 0 |
| `small-churn`, overloaded | 1 to 3 | 3.0, 2.8 | 175, 178 | 0.90, 0.90 | 3.0, 2.9 | 5.37, **5.68** | 177, 175 | 0, 0 |
| `bursts`, three networks | 1 to 6 | 0.047, 0.044 | 1.3, 1.4 | 1.00, 1.00 | | 1.16, 1.16 | 5.9, 6.0 | 18, **22** |
| shared bursts, three networks | 1 to 3 | 0.098, 0.101 | 1.2, 1.1 | 1.00, 1.00 | | 1.25, 1.25 | 4.6, 4.8 | 65, **73** |

With no flow protected, `small-faults` loses 0.102% with a p99 of 1.67 ms. The flaps on bursts come in a few runs, mostly the same before and after, and the added ones were not traced.
The search fails 9 of 300 seeds before and 7 after, of which 2 and 1 flap. `tidewell-faults` was not run to its end.

**The 50 ms are still missed at peak.** On `small-faults` the median gap is 10 ms, but 201 gaps were longer than 50 ms among 1,699 flows hit, and 17 of those lost packets.

On real daemons, with one flow of 500 packets a second, before bug 775 was mended:

| scenario | result |
|---|---|
| ways of 10, 12 and 16 ms; a relay's death, a pause and a cut; three runs | nothing lost; longest gaps 4.8, 5.2 and 4.2 ms |
| one tunnel that loses 2% at random; one run of 70 s | 0.06% lost, overhead 1.00 |

[The check of all promises](check-of-all-promises.md) ran with seed 3 on each of these builds:

| build | valid | protection | held, of 24 |
|---|---|---|---|
| with the standby | no: a core stalled for 857 ms | held | 22: a flap and lost packets at 59 to 64 s |
| with relays at 150 ms | yes | held | 23: the witness could not follow one tracer, so loop freedom was not shown |
| with bug 775 mended | yes | held | 23: an unprotected game lost one packet in its destination's upgrade, which was not traced |
