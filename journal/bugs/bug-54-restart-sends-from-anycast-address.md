# After a restart an anycast address was the source

**Found by** the check of the host, gateways, exits and anycast at 0d14617, by a model that had not written the code.

**How it showed.** 20 of 100 connections timed out, as their answers went to the other node.

**Cause.** The routes were rewritten before the daemon had heard that the address is shared.

**Fix.** It takes the shared addresses from the state file. It also goes on passing over, for a few seconds, an address that the old routes pass over.

**Test.** `a_new_daemon_does_not_send_from_a_shared_address`.

**Cost.** A new order of `addresses` takes up to 5 s to apply after a restart.
