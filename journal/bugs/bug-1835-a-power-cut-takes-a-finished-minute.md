# Bug 1835: a power cut took a finished minute of `neap sla`

**Found by** a Claude model's check of 0.5.0 with power cuts.

**How it showed.** The power was cut 22 s after a lossy minute. That whole minute was gone, and so was its trouble in the history.

**Cause.** A finished minute was appended to its hour's file without a sync, and `open`, which had its only stored copy, was then replaced.

**Fix.** A thread flushes the hour's file once a minute with traffic has moved there, and a file of the history once it has a new trouble. The thread that writes does not wait, so a slow disk cannot cost a stopping daemon its last save.

**Test.** `a_finished_minute_is_flushed_if_it_had_traffic` shows which files are chosen. No test of the project's cuts the power.

**Cost.** One more thread. A busy node syncs once a minute, and once for each batch of troubles.

**Left.** A cut during the flush itself still takes the minute.
