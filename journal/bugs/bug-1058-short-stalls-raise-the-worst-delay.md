# Bug 1058: `neap sla` gave a worst delay that no packet had

**Found by** the checker of the clients' record under random faults, run by Claude models that had not written the code. The fix of [bug 970](bug-970-sla-omits-wait-in-device.md) caused it.

**How it showed.** On busy hosts some rows of nearly every run were 2 to 15 ms too high. The same campaign on 0.4.0 had none.

**Cause.** A frame that was read after a stall was dated to the middle of its share of that stall. Half of such guesses are too early, and the worst delay keeps the worst of them. A sender on the same host also stands still with the daemon, and sends as the stall ends.

**Fix.** A frame is dated to the end of its share, which never overstates a steady flow's wait. A stall under 30 ms is left out. The whole stall still bounds the gap.

**Tests.** Those in `plane/src/device_times.rs`, which were written with the fix.

**Cost.** The worst delay can be too low by 30 ms, or by the time between two packets.
