# Bug 1135: the queue of a burst passes for an overload

**Found by** the developer of [bug 1111](bug-1111-bursts-bar-a-shortcut.md), a Claude model, in whole nodes. **Open.**

**How it showed.** A video flow of 0.5 Mbit/s loses nothing on a line of 4 Mbit/s, where its key frames queue for about 0.1 s. On 7 of 12 seeds, one of four such flows was shed to a slower way within 140 s.

**Cause,** as far as it was traced. The capacity that the tunnel reports falls to about the flow's mean rate, so the tunnel counts as full. We guess that this follows when several hellos in a row meet a key frame's queue.

**No fix was tried,** for lack of time. A flow whose bursts are known to queue returns after its hold.

**Test.** `nor_is_it_shed_from_there` and `so_it_always_ends_on_the_short_way` are expected to fail.
