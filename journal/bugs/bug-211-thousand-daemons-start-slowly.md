# Bug 211: a thousand daemons on one machine took minutes to converge (partly fixed)

**Found** by a Claude model, with `scripts/bench-fleet`: 132 s, where 0d14617 took 18.5 s. Our own fixes had caused it.

**Causes.** A profile of the first 20 s showed two costs that 0d14617 did not have.

- A quarter of all 32 cores spun on one lock in the kernel. Each start opened `src_valid_mark` of every interface, to undo what an earlier run might have set (bug 35), and the kernel searches all namespaces for each such file.
- A seventh went to the state file, which was written again for each new prefix (bug 167), by way of two child processes (bug 53).

Small costs seem to matter because they feed themselves. Daemons that start further apart hear of nodes one by one, and so route each by itself and not in blocks. Each route takes the routing lock, for which the daemons that are still starting wait.
Sampled daemons had 300 to 1,700 kernel routes, under 0d14617 too, where blocks alone need about 130.

**Fix.** The settings are searched only if an earlier run has left guards in the kernel. After a write for new prefixes, the next waits 5 ms for each node, and 5 s at most.

**What is left.** Seconds to converge, on a virtual machine whose memory was being reclaimed. "Over" is a run that was cut off.

| build | runs |
|---|---|
| 0d14617 | 12.6, 17.0, 27.5, over 15 |
| before the fix | 28.7, 45.8, 27.1 |
| with the fix, just after a large build | over 120, over 120 |
| with the fix, later, in turn with 0d14617 | 26.2, 24.8, over 26 |
| the same without child processes, and once without the look for a renamed device | 21.5, over 25 |

The spinning is gone from the profile, but these runs are too few and too noisy to show a gain, and the two that never converged are not explained. A daemon still takes about 0.5 s of processor time to converge, against 0.25 to 0.46 s.
A daemon with a host of its own does not share these locks.

A later series had a fresh machine of 32 cores to itself, with `bench-fleet`'s 900 quiet daemons for 20 s, in turn. The gap is a fifth there, and the daemons then use the same time, 1.8 to 1.9% of a core each.

| build | seconds to converge | the machine waited for its host, s |
|---|---|---|
| 0d14617 | 13.8, 13.1, 12.3; the lab called all three invalid | 71, 117, 125 |
| c93bef7 | 13.9, 16.1, 15.6 | 10, 24, 17 |

**Wrong guesses.** The dumps of routes during a backlog (bug 30), the search for long paths (13), and requests for seqnos (10). None shows in the profile.

**Tests.** `a_first_start_does_not_search_the_interfaces_for_settings_of_an_earlier_run`, which failed before, and `a_large_fleets_prefixes_are_saved_at_once_and_then_together`. The rest needs a whole machine, and is speed, so it is left to `scripts/bench-fleet`.

**Cost.** In a large fleet, a kill within 5 s of a second new prefix leaves its guard without an owner. `neap forget PREFIX` lifts that.

The collapse after a site's death has [its own file](../a-sites-death.md).
