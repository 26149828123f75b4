# Bug 75: routes flap and flows swing back with no event (with 76, 79 and 81 to 85)

**Found** by the seeded search, the runs of real daemons and the check of the routing core, at 0d14617 or before, by Claude models.

No fix has been tried yet: worse bugs and the testers' new finds went first. The other fixes to the link left the search about where it was. Seeds 1,000,000 to 1,001,999, before the far host's limit was shortened:

| | failed | flapping | Locality | herding | Repair | swings |
|---|---|---|---|---|---|---|
| 0d14617 | 77 | 21 | 16 | 45 | 1 | 4 |
| 163cc11 | 75 | 15 | 9 | 54 | 1 | 4 |

**Tests.** `sim/tests/sim/known_issues.rs` has seeds that are expected to fail for 75, 81 and 82. The others have no test in the project yet.

**A lead for 79,** from reading only. A detour is made only for a flow that is running at a review, and dropped when no refresh sees one. Mending that may not be enough: a new flow is expected to be as large as the node's typical one, which here is the stream that does not fit.
