# Published TFTP and active FTP got no data

**Found by** the tester of clients and connectors, a Claude model that had not written the code.

**How it showed.** Callers from behind the default route got nothing. 0.4.0 served them.

**Cause.** The seal of 857 passed only answers, and the server opens such a connection.

**Fix.** An expected connection passes, unless the host has ever had a route to its destination. That list at first stayed overflowed for good once the host had had 4,096 routes, as a second tester showed. A restart now begins it again, which has only that tester's script.

**Test.** `a_published_server_reaches_its_caller_by_a_connection_that_a_helper_expects`.
