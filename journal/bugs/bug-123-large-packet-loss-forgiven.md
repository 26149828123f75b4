# Bug 123: a steady loss of large packets was called mended

**Found** by a tester of recorded traffic, a Claude model.

**How it showed.** A tunnel lost 8% of its large datagrams. It was cleared within 16 s each time, and took the flow back for a minute.

**Cause.** Padding shrank to the smallest size once 20 large ones had passed, which they often do at such a loss.

**Fix.** It stays large for as many packets as would have included nine losses, from 20 to 300.

**Test.** `a_steady_loss_of_large_packets_is_not_cleared_by_small_padding` in `link/health/tests.rs` failed before the fix.

**Cost.** A tunnel that has had a slight loss of large packets takes up to 20 s to be sound again, where it took 15.
