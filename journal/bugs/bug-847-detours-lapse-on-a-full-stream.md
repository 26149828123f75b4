# Bug 847: working detours lapsed when the control stream was full

**Found by** the independent check `trunk`, by a model that had not written the code, in the simulator.

**How it showed.** Thousands of routes left a full trunk, and then all fell back on it, again and again: 74% lost, and over 1,000 swings.

**Cause.** A detour is dropped after 7 s without a probe's answer. The probes waited behind polls and traces, and each route that fell back sent more traces.

**Fix.** [The lanes](bug-846-polls-starve-the-map.md) put the probes before the polls. But the probes also grow with the routes, and those of 8,000 detours are more than a stream carries. So a node whose lane is crowded turns a probe back with a short notice, and the ingress then takes the map's word that the detour's tunnels still work. The map's cost does not grow with the routes.
With the notice ignored, 10,082 routes still had 20,322 swings and lost 30% for good. With it they had none.

**Not built.** Trusting the map whenever a probe is missing needs no notice. But Repair would then always rest on the map, and not only on a crowded stream. A longer limit than 7 s would break Repair.

**Cost.** A new kind of notice, which 0.4.0 neither relays nor reads, so detours can still lapse where it runs. On a crowded stream a failed detour is dropped up to 7 s after the map has the news, unless a report comes first. In the test the longest outage was 0.39 s.

**Tests.** `detours_last_although_they_share_their_relays_with_thousands_of_lossy_routes` and `ten_thousand_routes_leave_a_long_trunk_and_keep_their_detours_until_those_fail`, in `crates/sim/tests/sim/full_streams.rs`. Both scenarios collapsed before the fix. The second got its final cut afterwards.
