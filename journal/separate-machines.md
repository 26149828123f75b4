# Checking the promises on separate machines

## The problem

Every figure came from one machine, with one clock and one kernel, and from a lab that carries every packet itself and reads
the daemons' logs. Nothing had shown Neap on a network that it shares with no test code. On real machines there is no
such vantage point: tunnels are sealed, clocks differ, and the machine that holds a record may be the one that is destroyed.

## What is promised

This list was made from the manual before any of the daemon's code was read.

| promise | where | can be seen from outside |
|---|---|---|
| no packet visits a node twice | promises | for a sample of packets |
| a node that returns relays nothing until it has fresh tables | promises | in part: timing and stale packets, not tables |
| routed again within 10 s | promises | yes, for buckets with a flow |
| no two changes in a steady minute | promises | for changes over 4 s apart, in buckets with a flow |
| the faster of two paths over 2x apart, if it has room | promises | against tunnels known to have room |
| a flow keeps its order, and packets their bytes and destination | data format | yes |
| nothing is sent unsealed; overlay traffic never takes the default route once its prefix is known | encryption, configuration | yes |
| no clock needs to be right; the state file may be missing | encryption, configuration | yes, as repair |
| SIGTERM moves transit traffic away first | operating | as loss; reported, not judged |
| an overload moves just its excess, and then comes to rest | README | as changes and loss; reported, not judged |

## How to see a path through encryption

| option | verdict |
|---|---|
| the daemons' change logs and `guard_drops` | the accused's own word; used only to explain a finding afterwards |
| decrypting a capture | needs session keys from the daemon |
| TTL on arrival | covers every packet, but proves a revisit only past 14 relays, and the longest path had 9 |
| probes with the flow's own ports | give whole paths, but each hop is another packet, and relays answer only 100 a second |
| a size for each sender, one packet at a time | follows one real packet over the wire; only 40 a second in all, and 700 sizes are reserved |

The witness uses the last three. Tracers followed 26,308 packets, beside 4.1 million that were sent. A loop that lasts
milliseconds would probably be missed, so the model check and the lab remain the main evidence for loop freedom.

For Locality no clock is corrected. Beacons give each tunnel's apparent one-way delay, and along any path the clocks' errors add up
to the same difference that is in the flow's own delay. The median excess came out at -1.7 and -1.0 ms, so the method is good to
about 2 ms on these hosts, and says nothing of paths within a site.

## What the first run found

A rehearsal in namespaces, with no delay and a minute long, broke nothing. The run on 16 machines broke three things.

- **Sparse flows pass for idle.** A bucket is idle if it sent nothing in 250 ms, and idle buckets are given to a detour with no survey.
  Flows that send a burst every 0.5 s were sent round the world, 195 ms for 63, and held there. Two more flows were
  on a 130 ms tunnel because a neighbour had gone back to the full trunk, and so hid a 60 ms path with room.
- **A resumed daemon forwards before it knows that it was paused.** After all three pauses, data left before any control packet.
  The code suggests that it was the node's own traffic, but the wire cannot tell, so the check was left as it is.
- **A new machine leaks.** `neap fleet` wrote host addresses, so until a prefix was learned its traffic took the default route: 80
  packets in 0.17 s. The manual said so, which did not make it safe. With the network's length in each address, 16 daemons
  started cold under load in namespaces leaked nothing.

Two more findings break no promise. Beside the full trunks about 40 routes changed in each steady stretch, with a little loss each
time. And stopping a distant node made two others move heavy flows back onto a full trunk: 1,097 packets were lost in 4.5 s.

## The witness's own mistake

It took a tunnel's least round trip as the sum of each direction's least delay over the whole run. Within a site that sum was
zero or less, presumably from clocks that drift, and two of the seven early senders went uncounted. The bound now has a floor.

## The second and third runs

The second, of ff3ffce, passed safe restart and leaked nothing. It found that a healthy tunnel died after 180 s (`rekeying.md`), which made one flap, and left one flow at 2.9x.
The third, of edff490, passed everything but Locality: four flows went round the world, 208 ms for 73, for over two minutes.

We had trusted a five-node copy of the second run's case. A copy of the whole network and its load, with 60 seeds, takes four seconds and showed the miss in 15.
By 300 s only one of them was still slow, so the trouble is a chain of holds. In two of four traces the flows were sent the long way by a tunnel at 84% load, to make room for another's spill.

| option | failures in 60 |
|---|---|
| as it was | 15 |
| try again after 4 or 2 s while a flow is over 2x, not after 16 | 14, 13 |
| after a hold, small gains wait 10 or 20 s, so that neighbours can be steered first | 14, 14 |
| a tunnel that is not overloaded releases nothing onto a detour over 2x | 11 |
| that, and never under 110% load | 2, but such an overload could then last for ever |
| under 120% load that waits 2, 4, 6 or 10 s, with the quicker tries | 6, 4, 5, 6 |
| **it waits 3 s, without them** | 4 |

We tuned on these 60 seeds. The wait makes this network calm about 2 s later. The search fails 69 schedules in 10,000 with it and 66 without, and the peak, the herd and the faults hardly change.
