# Bug 1146: a dark flow keeps a protected one off a short path (open)

**Found by** a tester of the last mends, a Claude model that had not written them, on real daemons, in two runs of two.

**How it shows.** A path drops one thin, unprotected flow by its port. A protected flow that passes there goes from 4 to 40 ms, and stays for all 130 s. 0.4.0 returns after 70 s.

**Cause,** by reading. No protected flow speaks for the vector, so the verdict is on the whole priority.

**No fix was tried, and it has no test.** The first fix of [bug 1134](bug-1134-dark-protected-flow-evicts-sound-ones.md) spared this flow, but kept a dark path open to all new flows. Lasting loss is worse than delay.
