# Bug 1020: a drain of the copies' relay overloaded a third path

**Found by** the tester of the core, a Claude model that had not written the code, on real daemons. The fixes of bugs 882 and 884 caused it.

**How it showed.** Protected flows on a path that lost 8% lost 20 to 67% for seconds.

**Cause.** A packet without a copy leaves a lossy path with no grant. That was meant for one round trip, but the drain left all packets without copies.

**Fix.** They stay then, and leave by an ordinary grant. [Bug 1024](bug-1024-no-copies-after-second-path-fails.md) gives them copies meanwhile, though often not at this much loss.

**Test.** `a_drain_of_the_copies_relay_sends_no_originals_where_they_have_no_room`, which failed before. The tester's script passed.

**Cost.** They have their path's own loss until the copies have a new grant.
