# Bug 1112: a flow that a path drops keeps sound flows off that path

**Found** on real daemons by a tester of routing, a Claude model. **Open.** 0.4.0 has it too.

**How it showed.** A path of 4 ms dropped one thin flow, which fled to one of 40 ms. An overload of 15 s then shed a sound flow of the same route to that detour. It was still there 130 s later, with the short line a quarter full.

**Cause,** from reading the code. `Planner::shorten` takes the lightest flow first. If that finds no path, it searches for no other flow of the same kind. A flow's kind leaves out which tunnels are dark for it. `Planner::shed` has the same pattern, which was not run.

**No fix was tried,** for lack of time. The kind should include the faults that hit the flow.

**Test.** `a_sound_flow_returns_to_a_path_that_drops_another` is expected to fail.
