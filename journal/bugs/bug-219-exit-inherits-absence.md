# Bug 219: an exit was charged with the absence of the one before

**Found** by the third tester of the record against the promises, a Claude model that had not written the code, on real daemons. It is a hole in the fixes of bugs 55 and 150.

**How it showed.** Eight seconds after a failover, the new exit crashed for 2 s. The client left it after 1 s, for a far one.

**Cause.** The time for which chosen exits had been missing was counted for the prefix.

**Fix.** It is counted for each node. Starting the count anew at each change was rejected, as an exit that crashes again and again would then be awaited each time.

**Test.** `an_exit_is_not_charged_with_the_absence_of_the_one_before`, which failed before. The tester's script passes.

**Cost.** Exits that die one after the other are each awaited for 4 s.
