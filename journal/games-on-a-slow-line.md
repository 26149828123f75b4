# Games on a slow line

**The problem.** `scripts/check-promises` failed `games_first` in five runs of five: on lines of 4 Mbit/s a game's p99 was 15.5 to 25 ms over its least delay, against a limit of 15.

**Finding it.** Two or three real daemons, a line of 4 Mbit/s, and a log of each train, ramp and limit beside the worst delay of each second. There were two causes.

| beside | cause | mend | p99 before; after, ms |
|---|---|---|---|
| five TCP flows | The shortest train has 8 cars, which is 19 ms of this line. The pace leaves 2% spare, so that queue stood for half a second in every thirty | the bulk gives up the train's bytes in the next ticks | 13.5; 6.3 |
| fifteen steady UDP flows that fill 77% | No limit had been met, so nothing was paced. Packets that came together queued in the tunnel, where a game cannot pass them | a line under 20 Mbit/s that is over half full is fed no faster than it sends | 14.5; 5.9 |

These are single runs of 90 to 120 s on a shared machine. TCP filled 95.8% of the line before, and 95.6% after.

**Not built.** Smaller cars would make the train itself short. But a shaper's smallest bucket passes such a train whole, and the error in a packet's overhead would be an eighth of the result. So a game still waits up to 19 ms behind a train, for a packet or two.

The second rule bends the principle that only congestion sets a pace. It ends as soon as the load no longer fits the line, and the rest of the link does not see it, so it teaches no limit.

**A wrong guess.** The first runs showed the same spikes in four rigs at once. Those were the machine's.
