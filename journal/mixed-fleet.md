# A fleet of two releases

The upgrade to 723cb1e lost 27 to 66% of heavy traffic for as long as a path was mixed. `scripts/mixed-fleet 723cb1e` asks the same of the next one.

These are runs of 100 s with `SCALE=0.05`, on a busy 32-core VM, with the new build at 3b4d3f9. Each figure is the loss from 30 s on, in per cent. Every mixture took detours.

| scenario | old | new | six mixtures | rolling: old, new, upgrade |
|---|---|---|---|---|
| `equal-roads` | 0 | 0 | 0 to 0.01 | 6.3, 5.7, 6.0 |
| `one-elephant` | 0 | 0 | 0 | 1.1, 2.6, 2.6 |
| `buffers` | 8.6 | 8.7 | 8.4 to 8.8 | 10.8, 12.6, 10.6 |
| `overfull` | 48.0 | 46.3 | 41.8 to 48.8 | 42.5, 47.7, 47.3 |
| `overfull` again: two rounds, three mixtures | 47.7, 47.9 | 47.5, 47.7 | 46.7 to 48.5 | 43.3 and 47.8, 47.3 and 48.1, 42.6 and 48.4 |

The script called five of these 36 mixed runs worse, all in `overfull`. Four lost 0.5 to 0.9 points more than the worse build, and three of those were invalid, as the lab's shaper was late.
The fifth broke no herding under restarts, which both builds alone did in the second pair of rounds. So an excess of under a point in `overfull` is not ruled out. In all, 10 of the first 44 runs were invalid, the rolling ones of `one-elephant` among them.

## Load passes for a difference between builds

On the build before 3b4d3f9, eight mixed runs of `buffers` broke Locality where six runs of the builds alone had not. The mixtures had run last, when the machine was quieter.
Played at the same time as the builds alone, three times, no mixture was worse, and the old build alone broke Locality too. In the runs that we read, the flows that break promises are those behind the buffer of 1 ms.

In `equal-roads` one rolling upgrade lost 7.6% against 6.2 and 6.5%. Four more rounds gave 7.0 to 8.3% against 5.4 to 7.8 and 7.1 to 8.5%. So one round cannot judge `rolling`.
