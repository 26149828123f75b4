# After a restart, another node could take an address

**Found by** the check of the host, gateways, exits and anycast at 0d14617, by a model that had not written the code.

**How it showed.** A slip that a sender had refused was accepted once the sender restarted, 25 s after the owner was lost.

**Cause.** Owners were known only from records that this run had heard.

**Fix.** The state file says which prefixes are a node's own addresses, and when it was last reachable. See [bug 14](bug-14-restart-sends-private-traffic-to-exit.md).

**Test.** `a_new_daemon_knows_whose_address_it_was`.

**Cost.** After a kill, the ten minutes of a node that was reachable count from the next start.
