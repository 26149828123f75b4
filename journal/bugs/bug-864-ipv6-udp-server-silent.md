# An IPv6 UDP server was silent without a stateful firewall

**Found by** the independent check `host` at 0c5338a0, by a model that had not written the code.

**How it showed.** It answered no caller from outside.

**Cause.** Neap marked answers only if the host tracked connections already.

**Fix.** An exit turns tracking on.

**Test.** `all_servers_answer_with_and_without_a_daemon`.

**Cost.** Every client tracks connections, and so is bound by `nf_conntrack_max`.

Tracking exposed an older fault, which a tester found. Beside a table of the operator's, every TCP call from an outside address was led back to the exit, even an exempt user's. Now only a call from a server's port is.
