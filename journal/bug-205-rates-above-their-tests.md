# Bug 205: three fault scenarios fail more often than their tests say (open)

**Found** by the lead developer, a Claude model, on measuring the tests' rates again with 100 or 200 draws.

**How it shows.** The share of draws that leave flows stuck beside room:

| scenario | in the test | 2061bbb | with the fixes of 81 and 82 | and those of 75 |
|---|---|---|---|---|
| `loop-load-raises-loss-penalty-judge-passes-it` | 13% | 37% | 13% | 49% |
| `flap-own-overload-taken-for-failure` | 18.5% | 27% | 31% | 36% |
| `full-queue-among-four` | 38% | 46% | 47% | 50% |

The tests run 20 draws, which cannot tell such rates apart, so they pass. Any change to the core may now fail the first by chance. The rates in the tests were not raised.
Severe flaps in the second fell from 7% to 2%, so some of this is the trade that the order of the promises asks for. The seeded search shows no change beyond its noise.

**Cause, for one draw of the first.** Other people's traffic floods a spare tunnel. It is called lossy sooner than before, and its limit of zero lapses. When the main tunnel overflows by 16%, thin flows flee to the
spare one, which loses 8%. The overflow ends within seconds, and the hold keeps them there. Which change makes the tunnel lossy sooner was not traced, nor why 2061bbb was worse than the test.

**Not fixed.** Refusing room on a lossy tunnel was set aside on paper, as the move was right when it was made.

**Tests.** `flows_that_fled_an_overflow_never_stay_on_a_flooded_tunnel_once_it_is_over` and its neighbours in `sim/tests/sim/faults.rs`, which are expected to fail.
