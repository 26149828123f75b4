# Short calls stayed on a slow path beside one large stream

**Found by** the check of the routing core at 0d14617, by a Claude model, on real daemons.

**How it showed.** A narrow way fell from 41 to 2 ms. One stream on a tunnel of 30 ms did not fit there, so the vector stayed. Three quarters of the one-packet calls beside it still took 30 ms minutes later.

**Cause.** The core knew only of running flows, and looked every 3 s, while such a call shows for 0.3 s. So a detour was seldom made for the calls, and was dropped as unused while they used it.
A new flow was also expected to be as large as the running ones, which here is the stream.

**Fix.** The meter also tells of the flows that have ended in the last 10 s. They keep a detour in use, and give the expected rate of a new flow where they are the lighter.
If the next call would start on a path 1.8 times as slow as the shortest, a stand-in for it takes part in the search for shortcuts. Such a detour is kept for ten minutes after the last call.

**Tests.** `sparse_calls_take_a_far_shorter_path_that_a_stream_beside_them_does_not_fit`, with gaps of 8 and 70 s, failed with the meter's news of ended flows switched off.
In the finder's script 0 of 82 late calls were slow in two runs, against 99 of 129.

**Cost.** One more scan of the flow table every 2 s. A new large flow on such a route starts on the narrow path, and loses packets until it is shed.

## Flows that send in bursts

A flow that keeps its ports, and sends only a burst every few seconds, was moved only when a review happened to see it running.

**Fix.** The meter names each stopped flow that has paused before, within its last 8 s. If its path is urgently slow, it takes part in the search for shortcuts. A route's next change also no longer forgets where such a flow was moved to.

**Test.** `flows_that_send_in_bursts_take_a_far_shorter_path`, of whole nodes, which failed before.

**Cost.** Such a flow that has really ended may be moved in vain for 10 s more, which spends a hold.
