# Bug 167: after a kill, `neap forget NODE` missed a network that had just been announced

**Found** by a second tester of the operator's tools, a Claude model that had not written the code, on real daemons.

**How it showed.** The command exited with 0, and the network stayed refused for good.

**Cause.** The kernel had the guard at once, but the state said whose it was only after the next sweep, up to 5 s later.

**Fix.** The state is saved as soon as a record brings a new prefix.

**Test.** `the_state_of_a_running_daemon_says_when_each_node_was_reachable_and_has_a_new_network_at_once`, which failed before.

**Cost.** More writes while prefixes change, one after the other and never several at once. A kill during the write itself still leaves a guard without an owner, which `neap forget PREFIX` lifts. Making the guard wait for the disk would leak instead.
