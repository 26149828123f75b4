# With a `table` and an exit, each restart held packets for 0.8 s

**Found by** the check of the host, gateways, exits and anycast at 0d14617, by a model that had not written the code.

**How it showed.** The first handshake was counted in `nested_drops`.

**Cause.** The start deleted the holes for the peers' endpoints, as it knew none yet.

**Fix.** It starts with the configured endpoints and those in the state file.

**Test.** `a_new_daemon_keeps_the_holes_for_its_peers_in_the_operators_table`.

The case waited 32 to 247 ms in 12 of 13 runs. In the other it waited 687 ms, while some 14 cases and a build shared its four cores. That was not explained.

**Cost.** None.
