# The hold yields to the underlay (bug 1159)

This design was withdrawn by [bug 1791](bugs/bug-1791-a-swinging-delay-moves-twice.md).

A flow moved to a path of 10 ms, the underlay made that 150 ms, and the flow stayed for 42 s beside a path of 30. The hold yielded to no rise of delay, as a queue looks the same.

**Telling a path from a queue.** A path changes in one step, keeps its delay, loses no more than before, and does so in our direction. That takes 3 s to see. A fall counts only under the last delay that was known to be a path's, so the end of a queue is none. What can still pass is another sender's queue that forms within two hellos, stands still and loses nothing.

**What it lifts.** Three designs were worked through on paper, for a path that swings every few seconds.

| design | why not |
|---|---|
| a settling window, once a minute for each tunnel | The fall that drew the flow has used up the tunnel's turn when the rise comes. A move in a window also ends the hold, so the route returns at once: three changes in a minute, and more with two tunnels |
| the cost follows a fall at most once a minute | Three changes in the first minute, or else no return for a minute |
| **one change, which starts a hold that no shift lifts** | built. At most two changes a minute for each route, however many tunnels swing. The route also asks for room, which it does not in a window |

**The news has a message of its own.** The cost follows within a second, so when the shift is certain there is no update left to carry a flag.

**A wrong guess.** The first version told only the vector, and passed on real daemons. In the simulator a flow two hops from the tunnel stayed: it had taken a detour, since its relays were slower to move than it was. So owners also tell the ingresses whose detours cross the tunnel.

**Another (bug 1316).** At first a fall also brought a route back to the path that it had just left. On a path that swung every 7 s, the return used up the lift, and the flow then stayed through the rises for 85% of the time, against 35% before. Leaving may be urgent, and returning never is.

On real daemons the flow is now slow for 3.5 s.
