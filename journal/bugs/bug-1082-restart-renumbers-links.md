# Bug 1082: a restart renumbered a relay's links under other nodes' paths

**Found by** the tester of the core, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**How it showed.** A peer was removed by a reload, and the relay restarted later. A sender's way round a dark path then led into it for 4.7 s.

**Cause.** Paths name tunnels by their links' numbers, which each start gave out in the order of the configuration.

**Fix.** The state has each peer's number, and a start takes it up.

**Test.** `detours_outlast_the_restart_of_a_relay_that_all_of_them_pass` removes such a peer first. That part was written with the fix.

**Left.** A node without `state_dir` still numbers afresh. The tester's script failed once in five runs, on crowded cores, with the 1.8 s of [bug 1081](bug-1081-sole-relay-restart-drops-detours.md). That was not traced.

`so_they_do_if_it_keeps_no_state` shows the first, and is expected to fail.
