# Bug 217: a relay's restart moved clients to another exit

**Found** by the third tester of the record against the promises, a Claude model that had not written the code, on real daemons. 0d14617 has it too.

**How it showed.** A relay between a client and its exit was back 0.7 s after SIGTERM. The client had left its exit by then, which was reachable all along, and did not return. An exit translates addresses, so all connections break.

**Cause.** One reading of the metric was enough for a change, once the hold was over. The fix of bug 55 waited out only restarts of the client and of the exit.

**Fix.** Another exit must have been clearly nearer for 12 s on end. A lost exit, a failed path, a drain of the exit and a new exit do not wait for that. Other prefixes are left as they were: an anycast address moves only new connections, and a drain of a relay should move a network's traffic at once.

**Test.** `an_exit_is_left_only_for_a_gain_that_outlasts_a_relays_restart`, which failed before. The tester's script passes.

**Cost.** A client stays 12 s longer with an exit that has become the further one, also behind a drained relay.
