# A dead exit with longer default routes hid a working one

**Found by** a tester of the host, a Claude model.

**How it showed.** The client had no Internet from the first exit's death on.

**Cause.** Neither the check of sources nor the kernel's routes let a default route stand in for another.

**Fix.** Both now follow the lookup's rule: a prefix stands in for a lost one if both are default routes, or neither is.

**Test.** `an_exit_stands_in_for_a_dead_one_with_longer_default_routes`.

**Cost.** None.
