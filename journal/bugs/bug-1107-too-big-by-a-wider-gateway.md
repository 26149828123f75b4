# Bug 1107: a tenant gets no "too big" by a backup gateway with a wider prefix

**Found by** the tester of clients and connectors, a Claude model that had not written the code, on real daemons. 0.4.0 does not have it.

**How it showed.** One gateway announced a /24, and its backup the /16. The site's router, in no tenant, sent by the backup, and path MTU discovery failed.

**Cause.** The fix of bug 1016 took only the node of the longest prefix for a gateway of the quoted destination.

**Fix.** A node with a wider network, other than a default route, counts as one of several gateways. The tester's script then passed.

**Test.** `an_error_passes_a_backup_gateway_that_announces_a_wider_network` failed before.

**Cost.** A stranger behind that node can forge such errors, as behind any of several gateways.
