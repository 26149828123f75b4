# Bug 81: flows stay over twice as slow as a path with room

Not reached. Found by the seeded search and [the independent check](independent-check.md), by models. Its test in `sim/tests/sim/known_issues.rs` is expected to fail.
[Bug 75](bug-75-flaps-and-swings.md) has the search's present counts, and a lead for 79.
