# The host behind one door

**Problem.** The right order of writes was spelled out three times: for running, for a take-over and for a boot. The boot's copy did less than the others, which was bug 268. The fence was raised from 11 places and the rules mended from 8, by modules that set each other's fields in an import circle of 13 files. A flag, `is_taking_over`, turned half of those calls into dry runs.

**Design.** The crate `host` has one `Reconciler`. An `Intent` goes down, `Facts` come up, and each turn reads, decides and then writes, in six numbered steps. The daemon keeps only the thread, which joins it to the state file and the other threads. A boot is the same turn with no device, and with the saved routes standing in for those that the host does not have yet.

**What had kept the orders apart.**
- A diversion was decided from the routes that had been installed, so a take-over had to install routes before it knew its rules. It is now decided from the routes that are wanted.
- A take-over installed routes before rules, and running did the opposite. The first matters only when the last run used another table, and is now a step that runs if such routes exist.

**Weighed, and not built.** A pure function from all inputs to all routes, compared with the kernel at each turn, would be the cleanest. But routes change by the handful among 100,000, so `Routes` keeps its incremental plan. The seal's policy and table, the overlaps with the host's routes, the hairpin rules and the policy rules are pure, and have unit tests. The reconciler itself still talks to netlink, and is tested with real daemons only.

**Evidence.** The whole of `operate` ran once on the new order: 359 tests passed, and two failed for [a change that came with it](seal.md), which has been mended. No file of the crate imports another in a circle. The order of the kernel's notices was not compared with that of the old code.
