# Bug 1132: queries under way made a sound detour seem dark

**Found by** a tester of the newest fixes, a Claude model, on real daemons. The last fix of [bug 1098](bug-1098-sound-flow-passes-shared-test.md) caused it.

**How it showed.** With no fault, 400 queries a second took a detour of 240 ms round a full line of 4 ms. The detour was called dark again and again, and up to 9% were lost on the full line.

**Cause.** A poll follows the vector, and overtook the queries. They counted against their services as silent. The next poll cleared only those that it had room to name again.

**Fix.** A flow on a detour counts as silent only if a missing packet left 0.55 s before the poll, or one and a half times the detour's length if that is more. Otherwise it counts neither way, and is named again.

**Cost.** Single queries on a detour that really drops them are found one poll later.

**Test.** `queries_that_are_under_way_on_a_long_detour_make_no_service_dark`.
