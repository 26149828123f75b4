# Repair failed in four seeds of the search

**Found by** the seeded search at 0d14617.

| seed | the judge's wait | the flow was dark for | who was wrong |
|---|---|---|---|
| 7700198 | 25 s | 25 s | the daemon |

**7700198.** Both ways round a ring had holes for large packets, and only one passed the flow. That way was better by two last resorts, which did not count as a repair.
So each node on it waited 4 s for the far shorter path that the map seemed to show, as the map's costs leave holes out. Six nodes waited in turn.

**Fix.** A route whose path has failed takes a less bad one at once, as far as its hold allows.

**Test.** `news_of_a_wider_hole_waits_at_no_hop`. Its flow waited 35 s at 0d14617.

**Cost.** Such a move asks for no room, like any repair.
