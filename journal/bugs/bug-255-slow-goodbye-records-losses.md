# Bug 255: a daemon whose goodbyes were slow to leave recorded its routes and detours as lost

**Found** by the Claude model that was fixing restarts, as it looped `a_restart_loses_nothing_of_flows_that_need_a_detour` on saturated cores. That test failed for this cause in 7 of 48 runs.

**How it showed.** After its links had closed, the daemon's log and change log said that every node was unreachable, and that flows had left their detour for the direct tunnel. No packet had moved, and the next daemon had the detour.

**Cause.** A round of sending ends after 2 ms. If the goodbyes took longer, the daemon ran another whole turn before it left, and chose its routes again without any link.

**Fix** (`node/mod.rs`). After the goodbye the daemon only sends.

**Test.** `a_daemon_whose_goodbyes_are_slow_to_leave_records_no_route_as_lost`, which failed before.

**Cost.** None.
