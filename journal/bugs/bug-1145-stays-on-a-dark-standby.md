# Bug 1145: a session stays on a standby that drops it (open)

**Found by** a tester of the last mends, a Claude model that had not written them, on real daemons, in two runs of two.

**How it shows.** An anycast session flees from a dark node to the standby, whose path then drops it too. It stayed dark for all 40 s, beside two sound nodes. A TCP connection waited 66 s at its standby, though the nearer gateway had mended. 0.4.0 has no standby, and moves neither at the first fault.

**Cause,** by reading. The old verdict on the nearer node still counts. Since b220da70 it hides that the session is silent at the node that its entry names. Since 994fc610 it keeps the connection from returning.

**No fix was tried, and it has no test.** Both commits stay. Without them a drain moves a sound session, and a fault of seconds sends a connection to a gateway that is known to be dark. An entry might be moved whenever the flow is silent at its own node.
