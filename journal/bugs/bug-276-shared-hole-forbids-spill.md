# 276. A hole that every way crosses forbade a spill for a minute

Fixed. Found on real daemons by a tester of earlier fixes, a Claude model that had not written the code. It is no regression.

**How it showed.** The only tunnel to a destination began to drop large packets. New flows of small ones then overflowed one of two ways to that tunnel, and lost 37% for 50 s beside the idle one.

**Cause.** For a minute after a hole is found, small flows are kept off it, since going back would be a flap. They counted as too large for every hole, also one on the path that they were using.

**Fix.** They keep off only the holes that they do not already cross. No cost is known.

**Test.** `small_packets_leave_an_overflow_though_every_way_crosses_a_new_hole` in `sim/tests/sim/relief.rs`.
