# A restart of a client or of its exit changed the exit

**Found by** the check of the host, gateways, exits and anycast at 0d14617, by a model that had not written the code.

**How it showed.** Connections through a masquerading exit were reset by 3 of 8 restarts of the client, and by each of the exit.

**Cause.** A new daemon took the first exit that it heard of. An exit that stopped looked drained.

**Fix.** The node in use for each shared network is saved, awaited, and kept while the first metrics are rough. A record says that its node is only stopping, and an exit's clients then stay for as long as they await it.

**Test.** `a_client_keeps_its_exit_through_its_own_restart` and `a_client_keeps_its_exit_through_that_ones_restart_but_not_through_its_stop`.

**Cost.** An exit that stops for good holds its clients' packets for up to a second. Drain it first to avoid that. The record has one more flag.
