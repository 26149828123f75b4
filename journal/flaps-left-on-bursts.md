# The flaps that were left on `bursts`

**Problem.** On 21 fresh networks (seeds 71 to 91), 11 had a flap or a swing in four minutes, where the aim is none. We traced each. All figures are of the simulator, with one run of each network.

| cause | networks | what was done |
|---|---|---|
| A route returned 0.3 s after its hold, just behind a relay's change. The two steps count as one move, which began before the minute was over. Only gains of under an eighth waited the extra second. | 72, 88 | Every return waits, unless the path in use is 1.8 times as long. |
| A shortcut in a settling window starts no hold. The window after going round a suspect link counted too, though no topology had changed. That was a fault of [an earlier change](correcting-haste.md). | 72 | Only a true window counts. |
| A first long burst, 3 to 11 s after the start, suspended a tunnel. | 74, 84, 90 | Nothing. A longer patience for new tunnels would slow every repair after a restart. |
| A burst made a tunnel suspect, the way round overflowed, and flows left that. | 78, 82, 85, 89, 91 | Nothing. The promise allows it, as the other choice is a minute of loss. The cause is read from the moves, and the suspicions were not traced. |
| Bursts of 80 ms took 35% of three seconds, which is a failure by any test. | 73 | Nothing. |

The two changes were measured together. Eight networks still break the promise, and swings fell from 92 to 46. Seed 73 is clean only by another draw. Seven of the eight have 2 to 11 flaps, and seed 74 has 172.
