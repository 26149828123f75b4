# The herd on real daemons

**Problem.** The simulated `herd` was calm 2 to 6 s after its cut. On 342 real daemons it took 17 s, and broke the bound on flapping:
all 300 neighbours of a gateway gave up on it together, and routes were still settling from that when the network counted as steady.
All runs are single, at `--scale 0.01 --packet-bytes 1200`, on part of a 32-core VM whose other cores were busy.

## It was not slow code
We expected a long turn of the control thread, and timed every turn. The worst took 60 to 140 ms, but only 5 to 9 ms of that was
processor time. The gateway was waiting for a core, as 12 cores were 85 to 95% busy for ten seconds. A profile of the gateways was flat, with no
function of ours over 3%.

Counting packets by kind showed why. After the cut, a second holds about 19,000 hellos, 20,000 segments and 20,000 beats, and
105,000 hops of probes. Nine tenths of those probes only time the outage, and at first one daemon relays them all. So hellos from the
forwarding threads, which we had planned, would have waited for the same cores. On 20 cores there were no false downs in five short runs,
and 320 in a long one whose shaper was 23 ms late.

## Grace before the first stall
Grace was earned by running late, so a first stall had none. For a hub that costs 300 tables. Asking for grace once routes
began to change had made things worse (`many-machines.md`). Now a node with over 64 links always asks for 2 ms a link, up to 400 ms, which needs no
extra hello. Only its neighbours wait longer, so the gateway still finds its own trunk dead in 0.2 s. The price is that a hub's death takes 0.6 s to
find. It does not make up for a machine that is too small: on 12 cores there were still 14 false downs, and both Repair and flapping broke.

## Room was held for traffic that had gone
With enough cores the herd still took 11 s, or longer than the run. A log of each trunk showed one that carried 0.2 of its 10 Mbit/s,
had promised 8.8, and was raising its price because it had to refuse spills. The claimants were other gateways. For a third of a second
after the cut one of them had relayed the whole herd, and a sparse flow's rate is its mean over 2 to 4 s. So it went on claiming room for flows that had left.

A single sparse flow cannot be measured faster, but their sum can. Each is now scaled by the trend of the route's sum.

| calm after, s | before | after |
|---|---|---|
| real, 20 cores | 10.9, over 14 | 5.7, 8.7, over 14 with a late shaper |
| simulated at 1%, four networks | 7.5, 5.5, 9.5, 7.0 | 6.4, 9.0, 4.5, 5.5 |
| `funnel`, four networks | 3.7, 6.4, 3.0, 10.8 | 3.7, 4.7, 3.0, 7.4 |

## A price that nobody heeds
Where the nearest tunnel with room is 9 ms longer, the price needs four doublings before anyone sees it. We tried hurrying it while the load is over 120%
and under a tenth of the excess has been released. Each cell is the sum of Gbit lost, simulated, on six networks, or three for the peak.

| then the price | `herd` | `funnel` | `tidewell-peak` | its p99 excess, ms |
|---|---|---|---|---|
| doubles each second, as always | 15.6 | 36.3 | 164 | 1.8, 2.6, 2.3 |
| doubles each half second | 14.5 | 33.6 | 161 | 1.9, 2.9, 2.4 |
| **quadruples each second** | 14.3 | 32.5 | 156 | 2.0, 2.8, 2.3 |
| quadruples each 0.7 s | 13.8 | 31.7 | | |

The peak's runs used 110% for the load. The last row made two funnels calm later, 5.8 s against 4.5 and 3.0.

We had hoped that this would also win back the opening of `tidewell-peak`, where the first working version loses 27 Gbit and this one about 47. It is
not the price: with that version's price we lose 46.8. Nor is it the rule that every move needs a release, since the commit before
that rule loses 41. A log of the auctions shows an overloaded tunnel releasing a quarter or so of its excess each time, cheapest detours first.

## At full rate, for 300 s
With `--packet-bytes 8900` on 32 cores the lab was late, and the herd never came to rest. Two things were wrong.

| change | result |
|---|---|
| none, on 20 cores; on 32 | the shapers were 27; 4.4 ms late at p99, and never calm; calm after 15 s. On 32 cores two of eight shapers were over 80% busy |
| shapers planned half full, which makes twelve, and cores kept awake | 0.6 to 2.0 ms late, and calm in 2.3 and 3.5 s |
| a receive buffer of 16 MiB, not 6 | seconds with loss away from the cut: one in each of two runs of 45 s, against three in one run |

The loss away from the cut was the trunk's gateways shedding data: 6 MiB is 9 ms of that stream, and the VM stalls for longer. The larger buffer did not end it. The three final runs lost packets
in 13, 3 and 2 of the 30 s before the cut, when p99 delay reached 20 to 50 ms. We did not count the drops by cause in those runs. After the herd had spread, none lost any.

## The outage
Every spoke has a route again 150 ms after the gateway finds its trunk dead. But a real flow counts as dark until a probe arrives, its
probes are 94 ms apart, and for the first seconds two in three are lost to the overload. That alone puts the p99 near 1.5 s. The simulator
reads the tables, and gives 0.24 s. Spreading repairs over several gateways would avoid the overload. We did not build it: a repair takes the first neighbour that
becomes feasible, and to choose among several it would have to wait.
