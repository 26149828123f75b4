# Bug 910: another node's restart put a flow back on a dark path

Found by the tester of the core, a Claude model, on real daemons.

**How it showed.** A flow had left a dark path. Each orderly restart of its destination, of the dark path's relay or of its detour's relay sent it back, and it was lost for over 2 s.

**Causes.** The first two came from reading, and are real. The tester's script has the third, which is still open.

1. A fault was forgotten as soon as a suspect was missing from the map, in the belief that its owner had found it. Every restart looks like that.
2. A flow could rejoin the vector while that avoided the dark path, or was unknown. When the relay came back, the vector took the flow along, and nothing probed it any more.
3. In the script the flow is a twentieth of its tunnel's packets. The tunnel's owner prices that loss and the vector leaves, just before the check of the path has its verdict. So no dark path is ever noted. Padding then clears the tunnel, as in bug 806, and a restart only ends the hold that kept the route away. The script's log of changes has no detour at all, with or without this fix.

**Fix of the first two.** A fault outlasts a minute's absence from the map. Until it has mended, its flows never ride the vector: they get a detour, even one along the vector's present path.

**Cost.** If a path is found dark and its tunnel then fails outright, the flows keep their detour for a minute longer.

**Test.** `no_restart_puts_a_flow_back_on_a_dark_path` failed before. `nor_on_a_tunnel_that_was_priced_for_its_loss` is expected to fail. Mending that needs a verdict on a path that the flow has already left.

**An attempt at that, not kept.** A suspected path without strain was found dark as soon as a trace showed that the vector had left it, or that a tunnel had owned up. That test then kept its flow on 5 of seeds 1 to 8, beside none without it. Bug 806's test still failed on all 8. Probably the vector often leaves before any poll has raised a suspicion. The rule would also give detours to routes that meet an ordinary spell of loss, which was not measured at scale.

**Returns within the hold.** A later tester of the core, a Claude model, saw a flow drawn back after 4.6 s and again after 12 s, on real daemons. The tunnel dropped one destination's data, which was a tenth of its packets. That is bug 806 too, and is still open. Staged on four daemons for 45 s, the flow returned once in two runs of four. With 0.4.0 it returned in all four, up to three times.
