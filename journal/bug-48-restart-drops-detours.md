# 48. A restart drops the detours from and to the node

Not reached. Found by [the independent check](independent-check.md) of 4e715d1, by a model that had not written the code.

**How it shows.** Flows that need a detour lose packets around a restart of either end.

**Cause.** Detours are not handed to the next daemon, and the other nodes give up theirs when the node goes. Everything takes the vector's path until they have been negotiated again.

**Test.** `a_restart_loses_nothing_of_flows_that_need_a_detour`, which is expected to fail.
