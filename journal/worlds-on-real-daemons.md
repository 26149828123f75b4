# Sites of leaves on real daemons

**Problem.** [Leaves](leaves.md) were measured only in the simulator. `world-1000` and `world-2500` had never run on real daemons.
In both, a gateway dies at 35 s and returns at 50, a twentieth of the servers restart from 55 s, and the largest site dies at 80 s and returns at 100.

**Neither has had a valid run that kept every promise.** The one valid run of 1,000 had two flaps. No run of 2,500 was valid, and both that were judged in full broke Repair, bounded flapping and Locality.
Loop freedom, safe restart and no herding held in all five full runs that were judged. The daemon was that of fdfe1b9c throughout.

## Scaling down

| option | verdict |
|---|---|
| `--scale 0.01` | on paper: 200,000 packets a second among 1,000 daemons, far beyond one machine |
| `--scale 0.001` | on paper: the slowest tunnel holds 42 packets a second, so the run would measure control traffic in its queue |
| **a quarter of the flows at a thousandth of their rates, in tunnels of full size** | 8,500 and 21,300 packets a second. `scripts/bench-fleet` also scales only the flows |

So **no tunnel is ever full**, and these runs say nothing of overloads. No herding could hardly have broken.

```sh
zcat world-1000.json.gz | jq -c '(.nodes[] | select(.name | test("-g[0-9]+$") | not)).transit = false
    | .flows |= map(.rate_mbit /= 1000)' >light.json
neap-lab run light.json --flow-share 0.25 --packet-bytes 1200 --report report.json
```

For `world-2500`, each machine adds `--machines HOST:7400,... --part N --logs DIR`. Rehearsals with 60 nodes, whole and in two parts, broke nothing.

## 1,000 daemons on one machine

It was a VM with 32 cores of an AMD EPYC. "Stolen" is how long its cores waited for their host's. The shaper may be 2 ms late at p99.

| run | 1, invalid | 2 | 3, invalid |
|---|---|---|---|
| stolen, s | 760 | 12 | 35 |
| the shaper's p99 lateness, ms | **39.8** | 1.5 | **2.1** |
| converged, s | 57.5 | 10.7 | 11.8 |
| lost from 30 s, % | 0.21 | 0.08 | 0.08 |
| outage p99; longest, s | 3.1; 3.5 | 0.70; 2.3 | 0.73; 2.3 |
| longest wait after a return, s | 3.9 | 2.8 | 2.5 |
| unrouted pairs | **8,317** | 0 | 0 |
| flaps in tables; on the wire | **4,948; 40** | **2**; 0 | 0; 0 |
| slow flows | **7** | 0 | 0 |
| last minute's p99 excess, ms | 5.9 | 3.0 | 3.2 |
| a daemon's share of a core, % | 1.52 | 0.93 | 0.96 |

Only summaries of these runs were kept, so what follows is not shown by logs.

- **Run 1** had nearly a tenth of its cores stolen. The slow flows that it names stay within a site, and took 2 to 3 ms for 0.5, which late hosts explain. The unrouted pairs that it names lacked a path to `fra-g0` at 60 s, though no working tunnel was given up. That is not explained.
- **The flaps of run 2** are `dfw-g1`'s routes to two of the 46 servers of `sin`, which changed 0.49 and 0.97 s after `iad-g0` died. That gateway lies on `dfw-g1`'s best path to most of the site, and the other way is 0.03 ms longer.
  A guess: a group shares one route, so the death let it move, while the judge excuses each member by its own paths. But the best paths to 17 servers avoid `iad-g0`, so that does not say why only two counted.

## The question for several machines

Do 2,500 real daemons keep every promise while a gateway dies, a twentieth of the servers restart, and the largest site dies and returns?

One machine cannot tell. `world-1000` already takes 15 of 32 cores on average, and at the site's return its p99 excess is 1.7 s or more. With 2,500 daemons each event reaches 2.5 times as many, and each has more to do.
We guessed that sixteen machines of 8 cores would do, with 20 daemons on a core against 31. That overlooked that **a site cannot be split**: the 123 daemons that return share one machine, however many there are.

## 2,500 daemons

The machines were VMs of 8 cores, whose network is tunnelled through user space and whose processors differ in speed by up to a factor of two. Each run was set up differently, in search of a valid one.

| run, all invalid | 1 | 2 | 3 |
|---|---|---|---|
| machines | 16 | 24, with `--seated true` | 21 of 28, chosen for little stolen time |
| stolen on a machine, s | 21 to 408 or more | 12 to 177 | 25 to 199 |
| p99 lateness of shapers; between machines, ms | **27.3; 20.6** | **6.9; 5.4** | **6.1; 6.7** |
| latest event, ms (limit: 500) | **1,174** | | **914** |
| converged, s | 20.8 | 28.9 | 8.4 |
| the mean daemon waited for a core, % | 12.7 | 14.8 | 3.7 |
| lost from 30 s, % | 0.65 | | 0.48 |
| outage p99; longest, s | **11.1; 37.9** | | 0.84; 1.7 |
| wait after a return: p50; longest, s | 8.0; **23.1** | | 4.6; **20.1** |
| flaps in tables; on the wire; swings | **79,925; 951; 2** | | **63,335; 157**; 0 |
| slow flows, of 30,300 | **702** | | **2** |
| working tunnels given up | 40 | | 114 |
| last minute's p99 excess, ms | 36.5 | | 9.6 |
| a daemon's share of a core, %; MiB | 2.05; 38 | 2.01; 38 | 1.42; 35 |

Run 2 has no verdict, since our own limit of 480 s ended it while it was being judged. Before run 3, 15 s were played on all 28 machines to choose among them. That was invalid too, at 12 ms.

- **Lateness.** In run 3 no machine's shaper was under 3.3 ms, though most used a third of their cores or less. Machines that had lost 5 to 10 s in the trial then lost up to 199 s. More of these machines would probably not make a run valid.
- **Repair.** In run 3 deaths were repaired about as fast as among 1,000. The site's return then filled its machine for 22 s, with mostly 200 to 370 threads ready to run and at most 3% stolen. Its daemons took up to 4.1 s to greet a neighbour.
  Nine in ten of a sample of their routes were found by 106.8 s. But from 110 s they gave up working tunnels to each other, and the loss ended only at 120 s. That is over a second of a core for each daemon, where a start before time 0 takes 0.32 s on average. Half was in the kernel, and it was not profiled.
- **Flaps.** All that run 3 names are routes to that site, from 113 to 125 s: the trouble outlasted the 10 s that a return excuses. Its gateways left their direct tunnels to some servers for a minute, presumably for the delay that they measured there.
  In run 1 those that we traced had the same timing. Some followed tunnels that were suspended on a machine with 372 s stolen.
- **Locality.** The two slow flows of run 3 were under 4 ms behind, which is less than the lab's own lateness at p99. They were not traced.
- **Seating was a wrong guess.** It did not bring lateness within the limit, and daemons logged 543 tunnels as down because they had themselves been paused, against none in the other runs. A seated gateway cannot leave a core that it shares with a dozen daemons or more.

## The lab's own time

After run 1, all machines waited for 165 s while one core of the first replayed the logs. For each of six million changes, `run.unrouted_s` looked up every hop of that destination's flows in one hash table of all routes.
It now keeps an array for each destination, and takes one destination at a time. After run 3, with five million changes and on a faster machine, that phase took 12 s.

## What is left

- Profile a site's return, and find why daemons on a full machine still give up tunnels to each other.
- Give the largest site a machine of 32 cores, and all machines cores of their own. Until then the question is open.
