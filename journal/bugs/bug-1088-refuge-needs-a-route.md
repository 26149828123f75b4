# Bug 1088: flows on a way round lost packets when the dark path failed outright

**Found by** the whole-node tests on other seeds, which a developer of other parts, a Claude model, ran.

**How it showed.** `tests_that_cannot_keep_to_a_dark_path_do_not_open_it` lost one packet on seeds 2, 3 and 6 of 18. The name misleads: no dark path was opened.

**Cause.** The vector still took the dark path. When that was cut, the destination had no route for 12 ms, and so lost its prefixes. Packets were then dropped before their sound detour was looked at.

**Fix.** A destination with a known dark path keeps its prefixes for 3 s without a route, as one with protected flows does. Any other node that announces them still takes over at once.

**Cost, and what is left.** If such a node has really died, a wider prefix stands in for it 3 s later. Flows on a detour round an overload still share the vector's moment without a route, which is within the promise of Repair. The test is unchanged.
