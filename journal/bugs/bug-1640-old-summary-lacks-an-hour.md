# Bug 1640: after an upgrade, a fleet's figures lacked minutes before its first record

**Found by** the check of all features together, made by a model that had not written the code.

**How it showed.** `neap sla --fleet` said that 65 minutes were lacking in a fleet that was seven minutes old.

**Cause.** An hour's summary by 0.4.1 is not kept by tenant, and does not say which minutes had traffic. So all 60 counted.

**Fix** (5134a603). Those before the node's first record are excused.

**Test.** `an_old_summary_casts_no_doubt_on_the_minutes_before_the_first_record`, which failed before.
