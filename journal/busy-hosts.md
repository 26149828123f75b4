# Forwarding on a host that is short of CPU

**Problem.** With four busy processes on its eight cores, `herd-small` at scale 0.1 lost 14 to 45% inside the daemons. None used much over
a fifth of a core, the mean one waited for a fifth of the time, and the tunnels dropped almost nothing. Edge hosts run game servers, so
this is their normal state.

All runs are release builds on eight cores of a 32-core VM under Linux 7.3, whose other cores were busy. The busy processes are shell loops in
the lab's own session. The lab keeps two of the eight cores for its shapers.

## The cause
We suspected the pacer, the socket buffers and a false capacity. So we read each daemon's counters, the kernel's drops for each socket and
device, and each thread's `schedstat` twice a second, and sampled each core with `perf`.

- The first packets to be lost were lost in the UDP socket of a daemon that handles 19,000 or 37,000 a second.
- Its forwarding thread ran for 5 to 11% of the time and waited for 80 to 95%, for up to 15 s on end. It needs 15 to 20%. The mean of a
  fifth had hidden that, so the lab now also prints the worst daemon's wait.
- Up to nine forwarding threads were on **one core**, with equal shares of it, while three other cores gave about 90% each to a busy loop. Our
  reading is that a waking thread is put on whichever core is idle at that instant, and that threads which sleep thousands of times a second are
  not spread again. We measured the placement, and did not trace the scheduler.

The rest follows. What a socket drops looks to the sender like loss on the tunnel. That taught capacities of 12 to 90 Mbit/s on tunnels of 1,000,
and the pacer then dropped more. In another run it made the trunk look lossy, and the whole herd moved to a tunnel that holds a third of it, and stayed.
So the pacer can count most of the drops, and yet caused none of this.

## Options
Single runs of 35 to 45 s with the cut at 10 s, and eight busy processes, which bring the fault on within seconds. All are 1788d2f with only that change.
Drops are those of the eleven daemons that we watched.

| forwarding threads | calm after, s | socket drops | waiting, mean / worst, % | CPU a daemon, % | p50 excess, ms |
|---|---|---|---|---|---|
| as they were | never | 124,000 | 27 / 70 | 5.6 | 11.8 |
| whole daemons at nice -10, two runs | never, never | 46,000, 25,000 | 23 / 45, 30 / 67 | 6.7, 5.5 | 6.7, 13.1 |
| a slice of 0.1 ms, by `sched_setattr` | never | 13,000 | 22 / 55 | 5.4 | 4.2 |
| real time, round robin | 3.8 | 0 | 8 / 15 | 10.2 | 2.7 |
| **leave a core after waiting half of 10 ms** | 4.4 | 0 | 17 / 31 | 5.7 | 5.4 |
| that, with the short slice | 4.0 | 0 | 15 / 29 | 5.9 | 3.3 |
| that alone, beside 16 busy processes | 2.0 | 0 | 23 / 46 | 5.3 | 7.5 |
| that at nice -10, beside 16 | 3.7 | 0 | 14 / 23 | 6.1 | 3.1 |

We had been sure that a higher priority would do it. It does not: the threads on the crowded core compete with each other.

Real time gives the least delay. But it took twice the CPU, presumably because batches no longer form. It also needs a privilege, and would let a flood or a polling
thread take whole cores from the games. The short slice may gain a little, which one run cannot show, and needs `unsafe` and a recent kernel.

We did not build larger buffers, since none outlasts 15 s. Nor more threads: one neighbour's packets are sent in order, so a thread that waits holds up the rest.

So a thread that has waited for over half of the last 10 ms takes its core out of its affinity mask, and puts it back. That costs one small read every 10 ms while it works.
On the busy machine, five rounds of `scripts/bench-forwarding` each way differed twofold among themselves, and showed no difference.
It leaves the thread with an explicit mask, so a cpuset that grows later is used only after a restart.

## Result
Four busy processes, the whole 300 s, and the routing of 1788d2f except in the last two rows. The session of the lab and its busy processes had the highest autogroup weight, to keep other work off the cores.

| | calm after, s | lost from 10 s after the cut | last minute's p99 excess, ms |
|---|---|---|---|
| before, for 120 s | never | 52% in the last minute | 168 |
| after | 4.9 | nothing | 12.6 |
| after | 4.5 | nothing | 15.4 |
| after, with another lab's real-time threads on 1.5 of the cores | **22.5** | 0.03%, nearly all in one overflow of 1,568 packets | 12.4 |
| after, with detours, at 10b089d | **14.6** | 0.014%: 1,392 packets at the pacer of a tunnel that was 90% full, and none at a socket | 12.4 |
| the same again | 2.8 | nothing | 12.7 |

## What it does not cure
Moving cannot make CPU. Five other runs, some of them cut short, lost nothing for minutes on end, and 5 to 85% while other work took 1.5 to 4 of the cores. That work
was other labs' real-time shapers, or builds in sessions of their own, and the losses began and ended with it. With autogroups each such session weighs as much as all 34 daemons together, and nice does nothing about that.
A daemon that is a service has a group to itself. While the cores are full, socket drops still teach false capacities.

After a stall a daemon can also send more at once than the 500 packets that the lab's own interface holds. That cost up to 300 packets in a run, which the lab counts against the daemon.

## A node that always stalls never found a cut
One of those starved runs showed a second fault: the gateway went on sending into its cut trunk for over 10 s. Each stall of over 60 ms began every neighbour's silence anew, and a
node with a standing backlog, or under a quota, stalls more often than its patience runs out.

- Count only the time for which the node ran. At 10 ms in 200, three seconds of grace would take a minute. Not built.
- Excuse one stall in each silence. A short stall followed by a long one would then end live tunnels. Not built.
- Excuse no silence that was a second long before the stall began. Chosen. Grace still applies, so the cut is found in about 4.5 s at worst, plus one stall.

| an ingress that runs for 10 ms in 200; outage after a cut, s | simulated | real |
|---|---|---|
| before | 25, the rest of the run | 25, the rest of the run |
| after | 2.8 | 3.0 |
