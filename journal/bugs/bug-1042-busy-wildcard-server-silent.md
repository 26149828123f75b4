# A busy wildcard UDP server fell silent

**Found by** the tester of clients and connectors, a Claude model that had not written the code.

**How it showed.** Beyond 2,200 new callers a second, none was answered.

**Cause.** The notes last four times as long as a tracked query, and had no more room than tracking.

**Fix.** They have four times the room. That moves the limit to where tracking has its own.

**Test.** `a_wildcard_server_answers_more_callers_than_tracking_has_room_for`. Any table has a bound, so `and_over_a_million` is expected to fail. 0.4.0 answered no such caller at all.

**Cost.** Up to four times the memory.
