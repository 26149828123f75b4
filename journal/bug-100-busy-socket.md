# A busy control socket shut out its newest client

**Found by** the check of answers and input at 0d14617, by a model that had not written the code.

**How it showed.** While 140 clients waited for a map, `neap status` said that no daemon was running.

**Cause.** A client that had been shut down kept its thread until the census ended, and counted against the bound on threads.

**Fix.** A thread that waits for other nodes looks every 25 ms whether its connection is closed, and then ends. A new client waits up to half a second for that. The bound on threads is the same.

**Test.** `clients_that_wait_for_a_map_do_not_shut_out_a_new_one`, on real daemons. It failed with the same message.

**Cost.** The listener can be held up for half a second.

**Left.** If 128 threads are stuck on something else, such as a reload on a dead disk, a new client is still turned away.
