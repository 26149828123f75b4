# Bug 233: an exit that was killed and was back at once lost its clients

**Found** by the third tester of the record against the promises, a Claude model that had not written the code, on real daemons. 0d14617 has it too.

**How it showed.** The exit had two tunnels, and was back after 30 ms. Three to five of six clients left it for a far one.

**Cause.** The route was never lost, so the exit was not awaited. It moved to a tunnel on probation, which raised the metric for under a second, and one reading was enough for a change.

**Fix and test.** Those of [bug 217](bug-217-relay-restart-changes-exit.md). The tester's script passes.
