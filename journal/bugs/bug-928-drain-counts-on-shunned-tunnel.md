# Bug 928: a drain counted on a tunnel that kept failing

**Found by** the tester of the operator's tools, a Claude model that had not written the code.

**How it showed.** The drain passed, and the flow lost 26% once the node had stopped.

**Cause.** The check left out drained and lossy tunnels, but not shunned ones.

**Fix.** It leaves those out too.

**Tests.** `a_drain_does_not_count_on_a_tunnel_that_keeps_failing`, which failed before.

**Cost.** A drain is refused for as long as its only other way is shunned.
