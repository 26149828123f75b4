# A dead detour could last 10 s, not 7

**Found by** the check of the routing core at 0d14617, by a Claude model, from reading.

**How it showed.** With every notice and probe lost on its way home, a detour outlived the 7 s that the promise of Repair gives it.

**Cause.** The limit was looked at only with each refresh, which can be 3 s apart.

**Fix.** It has a timer of its own. The regular probes wait for hellos, and had been living on that slack. So a detour that goes unconfirmed for 4.8 s gets one prompt probe.
One that awaits a restarting destination has 10 s.

**Test.** `a_detour_whose_failure_is_never_reported_is_dropped_within_seven_seconds` saw 8.0 s with the timer switched off.

**Cost.** One more probe for a detour whose answers are late.

The same reading suspected that a destination behind an unavoidable last resort gets no detours. [Bug 6](bug-6-drained-node-has-no-detours.md) had mended that:
in the simulator, flows spilled as they should before a last tunnel that lost 10, 30 or 47%, or had a hole.
