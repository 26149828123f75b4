# Bug 850: a drain put a flow back on a dark path

Found by the independent check `core`, made by a model that had not written the code, on real daemons.

**How it showed.** A flow had left a dark path. The relay on its way round was drained, and the flow went back and lost everything for good. If the drain came first, or the way round lost 30%, it never left.

**Cause.** Every search allowed only as many last resorts as the shortest path has, and the dark path was the shortest. And a detour that had become a last resort was dropped for the vector, whether or not that was dark.

**Fix.** If the ordinary search finds only dark paths, a second one allows any path that delivers: drained, shunned, losing under half, or with a hole that the flows pass.
A detour with flows for which the vector is dark is a *refuge*. When it gets worse, its flows look for other room, and it is dropped only if it has failed or there is a better way out.

One search would have been simpler. But it would prefer a drained relay to a sound path that shares a tunnel with the dark one, and so keep a drain from finishing.

The drain's check said that the traffic would fit, since the dark path's tunnels look sound. It now asks each source of that traffic which tunnels it suspects, and plans without them (`a_drain_is_refused_if_the_other_way_is_dark`).
A source that runs 0.4.0 does not say.

**Cost.** A check sends one more errand to each source. A drained relay keeps carrying such flows until the dark path passes a test, and for at least a minute after it was found.

**Tests.** `a_drain_puts_no_flow_back_on_a_dark_path`, `a_dark_path_is_left_for_a_drained_one` and `a_very_lossy_path_beats_a_dark_one_whichever_fault_came_first` each lost every packet before.
