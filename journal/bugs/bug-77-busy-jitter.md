# Bug 77: a busy tunnel that turned jittery kept its cost

**Found** by the check of the routing core at 0d14617, by a Claude model that had not written the code.

**How it showed.** A flow filled 60% of a tunnel of 2 ms, whose path then gained up to 24 ms of jitter. It took 21 ms beside a path of 6, without end.

**Cause.** On a link over half full no delay could raise the cost, as it might be our own queue.

**Fix.** Our own queue is empty for as large a share of the time as the line is idle. So up to 80% of the capacity, the sixth shortest of the last 96 delays is not ours, and counts (`link/busy_delay.rs`).

**Test.** `a_busy_tunnel_that_turns_jittery_is_left` in `sim/tests/sim/changing_tunnels.rs` broke Locality before the fix.

**Cost.** The figure is well under the mean delay, so a smaller gap may stay. Links with bulk flows, or over 80% full, are as before.
