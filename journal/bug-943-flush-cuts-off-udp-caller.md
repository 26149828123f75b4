# A flush cuts off the caller of a wildcard UDP server that streams

**Found by** the tester of this round's fixes of the seal, a Claude model that had not written them.

**How it showed.** After `nft flush ruleset` the caller got nothing for as long as the flow lasted.

**Cause.** The notes of [863](bug-863-wildcard-udp-server-answers-by-exit.md) go with the table. If the server then sends first, its flow is noted as the exit's.

**Fix.** None was built. The daemon could refill the notes from the tracked connections.

**Test.** `a_wildcard_server_that_sends_first_after_a_flush_goes_on_answering_its_caller` is expected to fail.
