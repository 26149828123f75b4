# A `change_log` that was a pipe without a reader hung the start

**Found by** an earlier tester of the operator's tools, a Claude model, at 0d14617.

**How it showed.** The daemon logged nothing, routed nothing, and did not answer.

**Cause.** Opening a pipe for writing waits for a reader.

**Fix.** A pipe is opened for reading too, which never waits. Its lines then wait as they do for a slow disk, also when a reader goes away and comes back.

**Test.** `a_pipe_opens_without_a_reader_and_keeps_its_lines_for_one`. It was written with the fix, and the tester's script showed the failure.

**Cost.** None.

**The fix caused a bug.** The tester of these fixes, a Claude model, found that a full pipe without a reader then held up a stop for 2 s. Writes to it no longer wait: `a_full_pipe_that_nobody_reads_does_not_keep_the_writer_from_ending`.
