# Bug 910: another node's restart put a flow back on a dark path

Found by the tester of the core, a Claude model, on real daemons.

**How it showed.** A flow had left a dark path. Each orderly restart of its destination, of the dark path's relay or of its detour's relay sent it back, and it was lost for over 2 s.

**Causes.**

1. A fault was forgotten as soon as a suspect was missing from the map, in the belief that its owner had found it. Every restart looks like that.
2. A flow could rejoin the vector while that avoided the dark path, or was unknown. When the relay came back, the vector took the flow along, and nothing probed it any more.

**Fix.** A fault outlasts a minute's absence from the map. Until it has mended, its flows never ride the vector: they get a detour, even one along the vector's present path.

**Cost.** If a path is found dark and its tunnel then fails outright, the flows keep their detour for a minute longer.

**Test.** `no_restart_of_another_node_puts_a_flow_back_on_a_dark_path` failed before.
