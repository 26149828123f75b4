# A busy control socket shut out its newest client

**Found by** the check of answers and input at 0d14617, by a model that had not written the code.

**How it showed.** While 140 clients waited for a map, `neap status` said that no daemon was running.

**Cause.** A client that had been shut down kept its thread until the census ended, and counted against the bound on threads.

**Fix.** A thread that waits for other nodes looks every 25 ms whether its connection is closed, and then ends. A new client waits up to half a second for that. The bound on threads is the same.

**Test.** `clients_that_wait_for_a_map_do_not_shut_out_a_new_one`, on real daemons. It failed with the same message.

**Cost.** The listener can be held up for half a second.

**A dead disk.** Threads that wait for one cannot be ended, and 128 of them still shut all clients out. Commands that need a disk may now take only 96, and further ones are told why they are refused. `clients_that_wait_for_a_dead_disk_do_not_shut_out_a_new_one` failed before.
