# Making the simulator fast

## The problem
A quiet network of 900 nodes and 7,000 tunnels must run at least 4 times as fast as real time. On one thread the
first version took 35.8 s to reach time 0 and then 0.5 s for each virtual second. The profile was flat, about 70%
in the core, and its top entries were functions that do little but load from memory.

All figures are single runs on a shared machine of 32 cores, at times heavily loaded by other work. They show the
large steps only. The core also changed between rows of the second table.

## What was tried
Twenty virtual seconds of that network. Every row gave the same report, byte for byte.

| version | threads | to time 0 | the 20 s |
|---|---|---|---|
| windows of 2 ms on a rayon pool, machine overloaded | 8 | 10.1 s | 7.7 s |
| the same with glibc's huge pages | 8 | 10.2 s | 7.0 s |
| the same without, machine calmer | 8 | 7.2 s | 6.0 s |
| with mimalloc | 8 | 7.5 s | 5.1 s |
| with mimalloc | 16 | 4.2 s | 6.8 s |
| polling threads that keep their groups | 8 | 5.2 s | 2.0 s |
| polling threads that keep their groups | 16 | 4.9 s | 1.7 s |

- **Windows.** Sites are at least 2 ms apart, so they can run side by side for that long. Each node publishes a
  snapshot of its table, as the daemon does, and one thread follows the snapshots in order of time. Loop checks,
  outages and tracers stay exact; only the loads that queues see are up to a window late.
- **Rayon was the wrong guess.** A window is about 600 µs of work. With the pool, half of all samples were in the
  scheduler, putting threads to sleep and waking them, and 16 threads were slower than 8. Polling costs CPU
  instead: about as much system time as user time. Rayon remains for the search, whose jobs are long.
- **Memory tuning gave little.** Huge pages were within the noise. mimalloc cut user time from 41.3 s to 35.6 s,
  and raised memory from 650 MB to 810 MB.

## The one-thread part
Seconds of the main thread in 100 virtual seconds at peak load:

| | before | after | change |
|---|---|---|---|
| walking routes for loops | 1.50 | 0.36 | walk all of a table's changed destinations in step, so that their cache misses overlap |
| tracers | 1.81 | 1.21 | read delays from a small array, not from wires that other threads write |

The whole run went only from 28.6 s to 28.1 s: at peak most of the time is the core's own work, 187,000 wake-ups
in each virtual second. The walk mattered more at 5,000 nodes, where it was the largest single cost.

## The window at 5,000 nodes
With 333 sites, many lie under 2 ms apart, and a fixed window of 2 ms put 976 nodes in one group. Twelve threads
then used three cores. At 1 ms the largest group has 75 nodes, so the window is now chosen from the scenario.
With it, 60 s of that network through a site failure took 259 s on 12 threads, 203 s of them before time 0, and
22 GB.

## Left
A network in one site is one group, and runs on one thread. So does most of a herd, whose senders share a site.
