# Bug 1915: load that a tunnel's own pace drops still counts on its uplink (open)

**Found by** the Claude model that fixed bug 1781, when it ran that case on cores that were far overloaded.

**How it showed.** The uplink of 20 Mbit/s got a false limit of 13. The narrow tunnel had its true limit of 5, but none of its flows went round, and they lost 41% for over two minutes. It was seen once.

**Cause.** From reading: the uplink's load is what its links are offered, 12.6 Mbit/s, although the narrow tunnel's pace let in only 5 of its 8.4. So the uplink had no room for the way round. A ramp's filler only makes up that same load, so no ramp could refute the limit.

**Fix.** None yet. A link that stands apart should count on its uplink with at most its own capacity: in `assign_roles`, `uplink_usage` and `pace_aside`. There was no time to test that.

**Test.** None yet. In `capacity::nested`, a narrow tunnel that stays overloaded should add no more than its limit to the uplink's load.
