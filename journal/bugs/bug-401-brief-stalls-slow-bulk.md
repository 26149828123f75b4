# Bug 401: a relay's brief stalls slowed TCP for 10 s

Found by a tester, a Claude model, as a regression of [the limit on bulk](../invisible-load.md).

**Cause.** Stalls that ended by themselves during the cuts passed for their success, and the limit then rose by a few percent a second.

**Fix.** When the stalls first end, bulk gets its whole rate back. The limit returns if they do, and is dropped after 3 s without any.

**Test.** `bulk_has_its_rate_back_soon_after_stalls_that_it_did_not_cause`, which was expected to fail. The tester's case on real daemons was not run again.

**Cost.** Bulk that does use up a quota causes one more second of stalls. Spells under 3 s apart still pass for its doing.
