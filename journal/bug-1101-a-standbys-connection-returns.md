# Bug 1101: a connection by a standby gateway is brought back and reset (open)

**Found by** a tester of the fixes, a Claude model, on real daemons, in one run without a control. It came with the last fix of bug 1004.

**How it showed.** A sparse connection's first SYNs were lost on a dark path, and a later one reached the standby. Two minutes after the path had mended, it went back and was reset.

**Cause,** by reading. The lost SYN makes `node_or_standby` believe that the nearer gateway has carried the connection. No fix is built, and it has no test yet.
