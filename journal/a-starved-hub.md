# A starved hub loses its tunnels (bug 507)

**Problem.** A hub and 19 spokes, each with a flooder of merged small datagrams, shared four cores for 4 s. Over 98% is lost in every build. The daemons logged 52 to 56
suspended or ended tunnels, against 4 to 10 under 6485eab, and only the new hub's sockets overflowed. These were two faults. Both are mended, though a few suspensions remain.

Each table's runs alternate, on a machine that others were using. "Lines" are the log lines of such tunnels, from all daemons.

| | lines | messages that overflowed |
|---|---|---|
| 6485eab | 0, 10, 47 | none |
| after [the least backlog](a-sites-death.md), before [the threads](a-thread-for-each-queue.md) | 53, 50, 53 | none |
| with the threads | 0, 8, 54 | 4,677, 12,942, 0 |

## The overflow

The size of a read doubled after every read, even one of a single hello. So each quiet queue stood at the most, which had grown from 32 messages to 128. A trace showed a flood's
first read of a queue taking up to 2,600 datagrams, where 128 are meant, and 60 to 85 ms on the starved thread. A queue is told to shed only when it is read, so the last one
began up to 480 ms behind, with 25 of its 32 MiB full.

| tried, with the trace on | lines | overflowed | fullest queue, MiB |
|---|---|---|---|
| no change | 12, 16, 0, 57 | 7,148, 3,178, 412, 0 | 32, 32, 32, 29 |
| no least backlog, a wrong guess | 57, 0, 0, 0 | 0, 0, 1,746, 22,375 | 30, 28, 32, 32 |
| the reads of 6485eab | 0, 0, 0, 0 | none | 17, 23, 19, 20 |

Long reads gain speed on a busy relay, so they stay. But a read now asks for over 32 messages only if the last one brought at least half as many. The relay's top rate was not measured again.

| | lines | overflowed |
|---|---|---|
| before | 12, 39, 12, 0, 0 | 442, 2,874, 0, 14,454, 0 |
| after | 0, 0, 10, 0, 0 | none |

## The pause

Every run with 38 lines or more had one event: the hub ended all 19 tunnels as "paused for too long". That needs no overflow, and 6485eab does it too. The hub's timers wait until
forwarding has read what came before them, and its queues fall 2.7 to 4 s behind with either size of read. That is near the limit of 2 s and the grace, which would explain why
a run has the whole event or none of it. Three runs cannot compare builds. With the reads of 6485eab and no least backlog it still came once in three, so five runs without it prove no cure.
Why the build before the threads had it every time is not known.

- Dropping stale data without opening it did not help: 38, 55 and 0 lines.
- Over half of the messages that the hub reads, and 24 to 40 MB, pass the filter as control. By their sizes they are the padding with which spokes measure their tunnels.
  A queue that refuses all data still grew from 11 to 17 MiB in a second. Shedding padding, or sending none to an overrun neighbour, is the next thing to try.

## The cure

With a steady lag, the timers ran once in each lag, so the hub said hello every 3 or 4 s. Shortening the lag was the wrong aim, as a starved host can always fall further behind.
The timers now wait only 0.1 s for a plane that is still reading. The core is told from when on packets may be unread. It counts no silence since then, and asks for twice that
much grace. A plane that reads nothing, or is over 4 s behind, still silences the node.

Just before, two runs had 0 and 55 lines. After, seven had 12, 2, 8, 16, 4, 10 and 10. They did not alternate. The last three were sorted: no tunnel ended, and 2 to 5 of 19
were suspended, with a line at each end. Whether the hub or a starved spoke causes those is not known. The benchmark's hub with 300 neighbours was not run again.
