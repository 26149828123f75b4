# Bug 964: a pause after a large write passed for delay

**Found by** the tester of the fixes to `neap sla`, a Claude model that had not written them.

**How it showed.** A connection that wrote 60 kB every 5 s was given 12 s of delay. This was never released.

**Cause.** A read of the device that filled its batch was taken to have left frames behind, so the next ones were dated from it.

**Fix.** After a full batch the reader asks whether the device is empty.

**Test.** `a_pause_after_a_full_read_of_the_device_is_no_delay`, which failed before.

**Cost.** One system call for each full batch.
