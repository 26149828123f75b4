# A hub's restart dropped the routes inside its summary

**Found by** the check of the host, gateways, exits and anycast at 0d14617, by a model that had not written the code.

**How it showed.** At each restart 23 datagrams for a branch left by the hub's default route.

**Cause.** Adopted routes counted as unreachable, and an unreachable prefix inside a served network had no route at once.

**Fix.** A prefix that was adopted, or has just been lost, keeps its routes for 4 s wherever it lies. See also [bug 14](bug-14-restart-sends-private-traffic-to-exit.md).

**Test.** `a_hub_keeps_the_routes_inside_its_summary_through_a_restart`.

**Cost.** A dead node's prefix reaches the network around it 4 s later: 6 s after the kill in one run.
