# A site's death among a thousand daemons (bugs 76 and 211)

**Problem.** 1,000 daemons on 32 cores collapsed for good when a site of 16 died: 5,000 to 925,000 flaps, and 4 to 68% lost.
The collapse is gone. **Most targets are still missed**: Locality, an outage of 2 s, the heavy budget of probes, and all those of the quiet fleet. [A later file](a-thousand-daemons-headroom.md) goes on from here.

All figures are from a VM of 32 cores that ran nothing else, on the networks of `scripts/bench-fleet`. They are single runs unless several are given.
The VM waited 2 to 120 s for its host in a run. The routes' own cures came in between, so most changes were not measured alone.

## The last runs
`site` for 80 s, at "Take no clone for a gateway because they share an anycast address", with the two placings of the shapers in turn. A star marks an invalid run.

| | ten shapers on their own cores (kept) | twelve among the daemons |
|---|---|---|
| converged, s | 21.3\*, 17.7, 17.8 | 20.2, 24.9, 22.0 |
| flaps | 241\*, 7, 0 | 65, 0, 0 |
| lost, % | 0.14\*, 0.07, 0.06 | 0.03, 0.05, 0.04 |
| outage p99, s | 5.1\*, 3.9, 3.9 | 7.9, 5.5, 3.9 |
| flows that broke Locality | 17\*, 4, 4 | 19, 10, 16 |
| p99 excess, ms | 177\*, 139, 155 | 364, 326, 341 |
| shaper's p99 lateness, ms; the limit is 2 | 3.9\*, 1.8, 1.75 | 0.85, 0.73, 0.52 |

Repair held in all six, with no severe breach. The example of a slow flow in each report had been 1 to 1.7 ms slow since the first seconds, nearly always inside a site.
Three shorter runs before these, with eight or ten shapers apart, had no flap and were all invalid, at 2.6 to 3.2 ms.

| other case | result |
|---|---|
| `probed`, 100 s, valid | the death is repaired in 6.7 s. **The return breaks Repair**: 27 s, 4,846 flaps, 0.18% lost, and calm after 21 s |
| the same earlier, twelve shapers among the daemons; eleven apart | 14 s and 0.36% lost; 51 s and 2.3%, invalid. So a load that calls for more shapers than there may be does not get them apart |
| `busy`, 65 s, valid, while thin links still rested | no flap, which so short a run does not fully test |
| `quiet`, 100 s, valid; 0.3.0 in the same lab | CPU 1.51%; 1.41%. p99 excess 5.0; 3.8 ms. Converged in 13.3; 10.9 s. 4 slow flows; 1. The VM waited 44; 15 s. **No gain is shown** |

## What the profiles showed
| cost, as a share of the machine | cure | what is known of its gain |
|---|---|---|
| the history's searches, 30 to 39% in a storm | bounded there | now 1% |
| `Router::nearness` searched the map at each publication of the prefixes, about 4% in a storm | only when a prefix has two nodes | gone from the profile |
| two runs of the whole program for each write of the state, 10% of a start | a child that shares the daemon's memory | 0.9% is left, probably the keeper |
| a pass over all nodes each second, 0.6% | only after a change | gone from the top of the profile |
| a forwarder that had waited 100 ms shed data, however little | only with over 1 MiB queued | not measured alone |
| the lab's probes: 1.6 to 2.4 million extra | bounded by the cores, and none for dead ends | 0.08 to 0.15 million; the longest gap is 200 ms, for 50 to 140 |
| a late host outwaited 3 s of grace for a node that the map had given up | a quarter of the grace once two others have dropped it | 2.8 s for 4.8 on five simulated nodes. **None where all hosts are late**, as nobody is first |

## The shaper
Wrong guess: that its cost is fixed. It is about 22 µs a packet, of which 40% is waking the daemon's core. One shaper falls behind at about 45,000 packets a second.

| 900 quiet daemons, 30 s | lab's cores | a daemon's CPU; its wait, % | p99 excess, ms |
|---|---|---|---|
| twelve shapers, 0.3.0 | 9.0 | 1.79; 11 | 118 |
| the same without address randomisation, and with the first two changes of the forwarder | 9.1 | 1.71; 7.7 | 63 |
| four or five shapers, three runs | 4.7 to 5.5 | collapse, invalid | over 800 |
| seated | all | 1.81; 18 | 197 |
| eight, with ticks of 0.2 ms | 7.3 | 1.56; 6.2 | 77 |
| **eight on their own cores** | 7.3 | 1.45; 4.4 | 5.4 |

## Thin links that rest
"Let thin links rest while a host is short of processor time" let a link rest in spite of its data while either end had 0.5 s of grace. "Keep thin links awake on a late host after all" removed that.
With 120 simulated daemons on one core it saved at most 3% of the time, and in the two least loaded runs of six it slowed repair from 3.6 and 3.9 s to 5.1 and 4.3. Only 13% of the links carry data at under four packets a second.
What stays is that a ping, or one unusual round trip, wakes a link for 1 s and not 8. Of 2,000 seeds of the search 72 failed before both and 71 with them; of 600 with hosts, 89 and 90.

## What is left
- **The start.** It takes 2.5 changes of each route beyond the first, and its stalls seem to leave grace that is still there at 20 s. That is our guess for both the outage of 4 s and the slow flows. In one run the site's tunnels were given up over 3 s.
- **The simulator does not show the collapse itself**, under 0.3.0 either: it has no cost for searches of the map, and no probes. It does show the outage of 3.6 s. Its test of a crowded host's site guards only against a new loop.
- In a return, the kernel thread takes 5 to 7% of the machine, and `Reach::review` 1 to 3%.
- A hello that leaves late is still taken for a sample. The flow table's sweeper still wakes five times a second.

## With the later changes to repair and relief

Three runs of `site` of 100 s each. In the first, the VM's cores waited 120 s for the host's, against 6 s in the others, and the shaper's lateness made it invalid.

| converged, s | lost, % | outage p99, s | calm after, s | flaps | slow flows | last minute's p99 excess, ms | broken |
|---|---|---|---|---|---|---|---|
| 23.5 | 0.14 | 9.6 | 11 | 494 | 72 | 234 | bounded flapping, Repair (17 dark), Locality; invalid |
| 17.8 | 0.08 | 3.3 | 6.7 | 3 | 2 | 119 | bounded flapping, Locality |
| 16.7 | 0.06 | 3.2 | 3.2 | 5 | 1 | 124 | bounded flapping, Locality |

The last minute includes the site's return. No run had a swing or a severe flap.
