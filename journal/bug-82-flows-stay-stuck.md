# Bug 82: flows stay in a full queue beside room

Not reached. Found by the seeded search, by models. Its test in `sim/tests/sim/known_issues.rs` is expected to fail.
[Bug 75](bug-75-flaps-and-swings.md) has the search's present counts, and a lead for 79.
