# Bug 1004: a dark gateway was kept while another priority arrived

**Found by** the independent check of the core, a Claude model, on real daemons. It is what the fix of [bug 906](bug-906-dark-path-keeps-its-gateway.md) had left.

**How it showed.** The only path to the nearer gateway dropped all of normal priority, and passed two packets a second of high priority. The former stayed lost for good, beside a sound gateway.

**Cause.** Only a verdict on all flows counted against a gateway.

**Fix.** A verdict on any whole priority does.

**Cost.** One dark flow that is alone in its priority now takes the sender's other flows to the other gateway too.

**Test.** `a_sender_leaves_a_gateway_whose_only_path_drops_one_priority` failed before.
