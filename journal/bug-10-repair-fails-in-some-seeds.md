# Repair failed in four seeds of the search

**Found by** the seeded search at 0d14617.

| seed | the judge's wait | the flow was dark for | who was wrong |
|---|---|---|---|
| 7700198 | 25 s | 25 s | the daemon |
| 7700791 | 205 s | 0.2 s | the judge, which is mended |
| 7702329 | 14 s | 0.06 s | the daemon, but it is no breach of Repair. Open |
| 7702771 | 195 s | 0.9 s | the judge. Open |

**7700198.** Both ways round a ring had holes for large packets, and only one passed the flow. That way was better by two last resorts, which did not count as a repair.
So each node on it waited 4 s for the far shorter path that the map seemed to show, as the map's costs leave holes out. Six nodes waited in turn.

**Fix.** A route whose path has failed takes a less bad one at once, as far as its hold allows.

**Test.** `news_of_a_wider_hole_waits_at_no_hop`. Its flow waited 35 s at 0d14617.

**Cost.** Such a move asks for no room, like any repair.

**7700791.** A node died, and one of its tunnels got a hole while it was away. When it returned 204 s later, a flow fell into the hole for 0.2 s. The judge saw one unbroken failure of
that tunnel, and counted the wait from the death. It now takes the hole for a failure of its own. A flow that had met the hole before still waits from then.
`a_hole_that_a_node_comes_back_with_is_not_the_failure_of_its_death` shows both, and failed before.

**7702329.** Other people's traffic and a bulk flow filled a deep queue, and the daemon took the sudden silence for a failure. The flow was dark for 56 ms.
The judge blames any such spell on the flow's last event, here a start 14 s before, because the repair was then not for good. That rule is strict on purpose, and stays.

**7702771.** Other people's traffic offered the only tunnel 14 times its rate, so it lost 94% for three minutes, and the daemon once suspended it for 0.9 s.
By the promise that tunnel had failed. The judge counts only a tunnel's own loss as failure, so it held the ends to be connected, and applied the same rule.

**The rate has not fallen.** Of the fresh seeds 8800000 to 8801999, Repair failed in two at 0d14617 and in three afterwards. 8800586 and 8801107 fail on both, and were not examined.
In 8801193 a flow is dark for 0.67 s on a detour, which the judge counts from an event 10.45 s before.
