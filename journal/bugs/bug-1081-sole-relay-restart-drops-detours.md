# Bug 1081: a sole relay's restart dropped the detours through it

**Found by** the tester of the core, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**How it showed.** A leaf's flows were split over two paths beyond its only gateway. Each restart of that put them all on the narrow one, and lost 147 to 331 packets.

**Cause.** Only the restart of a detour's destination excused a dead tunnel.

**Fix.** So does a relay that says that it stops, if the vector has found no way round it.

**What failed.** That alone kept the detour only until 0.2 s after the relay was back. A kept report of the relay's drain then compared badly with the mended vector, so it is now dropped.

**Test.** `detours_outlast_the_restart_of_a_relay_that_all_of_them_pass`, which failed with the first half.

**Cost.** If one of the relay's tunnels does not come back, its detour is left a second later, as in [bug 189](bug-189-kept-detour-outlives-its-tunnel.md).

**A drained way round.** The fix's tester, a Claude model, found that this second is also lost if a relay stops for good and the only other way is drained: 65 packets, where it was 13. That way passes for none. The fix stays, as the old loss was larger and came at every restart.

**Fix.** A route that waits for a relay also probes the vector, and drops the detours once that is seen to lead round the relay. In virtual time 33 packets of a stop were then lost, where it was 423. It was not run on real daemons.

**Test.** `detours_do_not_wait_for_a_relay_that_has_stopped_if_a_drained_one_leads_round_it` failed before.

**Cost.** One more probe every 250 ms for each route that waits.

**Left.** Those 33 packets, where a way that is not drained loses none. `nor_do_they_lose_anything` is expected to fail.
