# A policer on a lossy line passed for a shared queue (bug 845)

**Problem.** `our_own_overload_is_seldom_taken_for_a_failure` allows swings in 1% of draws. They came in 3.7 to 5%, and the test had passed by one draw until another change redrew it.

A paced policer lost 2% at a test of its limit, and still 0.7% in the trial, which was the line's own loss. The trial solved those two points for a shared queue of thirty times the rate.
Firm traffic is not paced on a shared line, so a tenfold overload then lost over half, the tunnel failed, and its flows left and came back.

| change | draws of 600 with a swing |
|---|---|
| none | 22 |
| ask for more evidence. A wrong guess: the fall in loss was real | 20 |
| **a limit that was ours alone stays so, if no queue stood and the solution is far above it** | 1 |

The test is unchanged.
