# Bug 932: one dark flow moves those of other priorities

**Found by** the independent check of the core and the record, by a Claude model that had not written the code, on real daemons.

**How it showed.** A tunnel dropped a thin flow that was the only one of its priority. All other flows to that node moved from 12 ms to 62. Every 65 s all came back, the thin flow was lost for 4 s, and all left again.

**Cause, from reading.** `Watch::dark_paths` takes a path to fail all flows if the stream of any one priority is dark. The path's test then copies a sound flow, and passes.

The fix of bug 850 made it worse, as a new tester of the core, a Claude model, found. The sound flows now followed even onto a path that lost 35%.

**Fix.** While another priority's stream arrives, a dark stream condemns only its silent flows, or else those that have run all through the check. The tester pointed out that a flow which loses three in four is never silent. If it has neither, as with short calls, the path is still dark for all.

**Cost.** If a path drops a whole priority, each new long flow of it is dark for some seconds before it leaves.

**Tests.** `a_dark_flow_that_is_alone_in_its_priority_leaves_by_itself` and `a_flow_that_arrives_does_not_follow_a_dark_one_onto_a_very_lossy_path` failed before.
