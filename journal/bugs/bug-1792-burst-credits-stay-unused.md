# Bug 1792: a remembered limit kept a line's burst credits unused

**Found by** a Claude model's check of the core of 0.5.0, on real daemons.

**How it showed.** A provider allowed 40 Mbit/s while a bucket of 12 MB lasted, and then 4. Once the bucket had been empty, a later transfer got 5 Mbit/s although it had filled again.

**Cause.** A limit paced its link for a minute after traffic had last met it, and a ramp passes a limit only gently.

**Fix.** If a line had been carrying far more just before it met its limit, the pace is lifted once the load has fallen and the bucket has had time to fill. The limit still bounds grants. A line that has simply become slower shows no such credit the next time, and keeps its pace.

Lifting the pace was not enough by itself: the transfer's first queue, at 40 Mbit/s, was put down to the old limit. And a first version lifted it under a load of 98%, since the model's bucket fills slowly even then.

**Test.** `capacity::limits::a_limit_sets_no_pace_once_a_deep_bucket_has_filled_again`. On real daemons the two transfers got 31 and 28 Mbit/s, and the bare line 37.

**Cost.** After a line has become slower for good, the first transfer that follows a rest fills its buffer for a moment.
