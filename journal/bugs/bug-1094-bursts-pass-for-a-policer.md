# Bug 1094: a run of bursts passed for a policer

Found in the simulator by the developer of routing, a Claude model, while tracing the flaps of `bursts`.

**How it showed.** Tunnels of 50 to 200 Mbit/s got limits of 5 to 40, which lifted holds and moved flows back and forth. On seed 315, traffic went round a suspect tunnel, and a run of bursts on the way round passed for its limit. Its 19 swings are now 2 again.

**Cause.** One trial decided, and bursts can end during one by chance.

**Fix.** On a tunnel that has lost packets before, a first policer needs a second trial within 5 s. A real one brings its loss back at once.

**What failed.** Asking for that only under a usual load missed seed 315. Asking it only where bursts had been measured missed most cases, which were on tunnels with no such record.

**Test.** `a_run_of_bursts_under_a_new_load_is_not_taken_for_a_policer`. Its scenario had a false limit in 1 of 16 draws before.

**Left.** Networks of `bursts` still flap, as [bug 854](bug-854-untuned-networks-break-verdicts.md) tells.

**Cost.** A new policer on such a tunnel drops packets for about a second longer.
