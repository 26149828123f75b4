# Bug 205: three fault scenarios failed more often than their tests said

**Found** by a Claude model, on measuring the tests' rates again with 100 or 200 draws. The tests run 20 draws, which cannot tell such rates apart, so they passed.

**How it showed.** The share of 100 or 200 draws that leave flows stuck beside room:

| scenario | in the test then | 2061bbb | after the fixes of 75, 81 and 82 | now |
|---|---|---|---|---|
| `loop-load-raises-loss-penalty-judge-passes-it` | 13% | 37% | 49% | 3% |
| `flap-own-overload-taken-for-failure` | 18.5% | 27% | 36% | 13% |
| `full-queue-among-four` | 38% | 46% | 50% | 28% |

**Causes and fixes.**

| the wrong belief | the fix | draws that fail, after it |
|---|---|---|
| Other people's flood has ended. Its standing queue had passed for distance, and its drops for the path's own, so a test with filler refuted its limit of zero. Thin flows then fled there, and lost 8% for a hold. | A failed link with a shared limit is not measured for a claim. | 23% of the first |
| The same, when a jam that two links had shared seemed over. | That waits for the loss to end too. | 3% of the first |
| A link that was barred for its load must earn all its credit afterwards. | It earns it meanwhile ([bug 204](bug-204-short-spell-bars-tunnel.md)). | 20% of the second |
| A failure that padding was the first to show may always have been there. So no window opened, the route spent its hold on leaving, and it lost 98% for a minute after the tunnel was sound. | The data's own past says when it began to lose over half. | 13% of the second |

Forbidding traffic to refute such a limit gave 39% alone, and nothing beside the first two, so it was not kept.

**Counts.** Of 2,000 plain seeds from 9,300,000, before and after: herding 50 and 48, severe stuck 27 and 24, Locality 12 and 10, flaps 8 and 9, swings 6 and 6, Repair 1 and 1. Of 200 with hosts: herding 16 and 17, flaps 10 and 9, swings 4 and 3. All are within the noise.

**Tests.** The two scenarios in `sim/tests/sim/faults.rs`, whose rates were lowered, and `a_failure_that_padding_is_the_first_to_show_is_still_news` in `link/health/tests.rs`.

**Cost.** If other people's traffic goes but the tunnel still loses over 5%, it grants no more than it did, for up to ten minutes.

**The third,** which still failed in 47%. Its flows lose after each of many restarts of a relay, until they have spilled again. A print of every claim showed three reasons for a late spill.

| cause | fix | draws that fail, after it |
|---|---|---|
| A claim reached the restarted relay before its link's first tick. No train could start yet, so the link was reported to have no room. | The claim waits for the train. | 41% |
| A grant was unusable, because a tunnel's cost had jumped. It stood for 2.5 s and kept out the same route's next claims. | It is given back. | 32% |
| A claim was lost with the relay, and was awaited for 3 s. | The report of a failure ends that wait. | 28% |

Each has a unit test, in `link/capacity/mod.rs` or `negotiation/claims.rs`, and the scenario's rate was lowered. What is left is a restart so quick that no failure is reported, and reports of a dead tunnel that are believed for a second after its return.

**Two draws that got worse.** The second scenario's own draw passed before, and is now among the 13%. At 19.5 s the tunnel's delay rises by 24 ms, which passes for a queue until 25 s, so it grants nothing until 29 s.
The judge needs the spill before 30 s. It came at 29.1 s, and now at 31.6 s, although the tunnel is sound 5 s sooner. Granting again as soon as the rise counts as distance was not tried, since other people's flood comes to count as distance too.
Another developer, a Claude model, saw the wait of seed 9117184 rise from 22 to 34 s, with loss near a half. That was not traced. The same developer saw these fixes mend four other seeds that broke Repair.
