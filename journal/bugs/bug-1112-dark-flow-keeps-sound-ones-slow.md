# Bug 1112: a flow that a path drops keeps sound flows off that path

**Found** on real daemons by a tester of routing, a Claude model. 0.4.0 has it too.

**How it showed.** A path of 4 ms dropped one thin flow, which fled to one of 40 ms. An overload of 15 s then shed a sound flow of the same route to that detour. It was still there 130 s later, with the short line a quarter full.

**Cause.** `Planner::shorten` takes the lightest flow first. If that finds no path, it searches for no other flow of the same kind. A flow's kind left out which tunnels are dark for it. `Planner::shed` has the same pattern.

**Fix.** The kind includes the tunnels that the flow is barred from, so it serves `shed` too. The same mistake was in another bar: a relay refuses a tunnel to the flows that it has just taken off it, and one such flow stood for the younger ones.

**Cost.** A plan searches once more for each set of bars.

**Tests.** `a_sound_flow_returns_to_a_path_that_drops_another` failed before. So did `a_flow_that_is_barred_from_a_road_keeps_no_other_off_it`, which covers `shed`. The first had to be mended: its filter by size dropped the tunnel's own probes too, so the whole tunnel was avoided. It now drops by port, beside other traffic, as in the tester's case.
