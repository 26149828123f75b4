# The history called a longer path a queue, and a queue a longer path

**Found by** CI, in which `the_path_under_a_tunnel_grows_longer` failed once. Its message was not kept. A Claude model then ran 24 copies at once on five cores, beside other tests. It is what was left of bug 97, and the third cause came with that fix.

**How it showed.** 13 of 96 runs failed, all in the first batch, which started together with the other tests. We cannot tell which of these causes CI met.

| answer | cause | fix, in `node/steps.rs` |
|---|---|---|
| "queue from 0 to 39 ms" for a longer path, or the right step dated from before the time that was asked about | A busy host had made a queue of a few milliseconds just before. The real rise took over its start, and what was left of its time to turn into distance. This is inferred from the entries' times, and repeats in a unit test. | Each rise is held by itself. A step is dated from the first reading that had come a quarter of the way. |
| the same queue, once in 80 runs after that fix | The link took 9 s to count the rise as distance, and the history waited 7. Probably jitter looked like a growing queue, on which the link starts to watch anew. | A rise that keeps its level is held for up to 18 readings. One that wavers is told after six, as before. |
| "delay out from 0.03 to 85 ms" for other people's TCP, and no queue | The link counts any queue that stands for 3 s as distance. `other_peoples_traffic_fills_a_queue_under_the_tunnel` then passed only on a later, smaller queue, and failed once in 24 runs. | A rise is a longer path only if the distance has taken up all of it. Of a real queue it takes only the least. A rise of a single reading is judged too. |

**Tests.** `a_rise_that_turns_into_distance_is_no_queue_and_any_other_is_one_from_its_start` has each case. Its even queue now lasts 21 readings, where it lasted 20. The two tests of real daemons are unchanged. With twelve copies of each at once on five cores, they passed 48 of 48 and 36 of 36 runs.

**Cost.** A very even queue shows after about twenty seconds, where it took ten. The node names a gap meanwhile. A path that grows longer in one direction only, while its jitter is over 2 ms, may be told as a queue and then as delay.

**What cannot be told apart.** A queue that never varies gives the two ends the same timestamps as a longer path, and one that stands both ways may. Its entry is a `delay`, whose figures are true. The line now says that the cause may be either (`a_rise_in_delay_is_not_put_down_to_a_longer_path_alone`).

**Left.** In one of the first 96 runs, with the cores far overloaded, the link took the longer path for its own overload and set a limit for 10 s. The history repeated that.

**A wrong turn.** The first fix let a rise turn with up to half of its queue still standing, which would have hidden more real queues. It now allows an eighth.

**A later search** in virtual time did not repeat what is left. It lengthened a tunnel by 40 ms under three loads, while either end stood still for 5 to 150 ms at a time. None of its 90 runs recorded an overload, and nor did 150 more with stalls of up to 0.6 s.

A path that grows by 200 ms in small steps, over a second, is recorded as an overload even without stalls. While it grows, its timestamps are those of a filling queue. `a_path_that_grows_longer_is_no_overload` shows that, and is expected to fail. Whether the starved host met the same cause is not known.
