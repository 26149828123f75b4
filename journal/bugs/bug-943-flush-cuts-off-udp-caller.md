# A flush cuts off the caller of a wildcard UDP server that streams

**Found by** the tester of this round's fixes of the seal, a Claude model that had not written them.

**How it showed.** After `nft flush ruleset` the caller got nothing for as long as the flow lasted.

**Cause.** The notes of [863](bug-863-wildcard-udp-server-answers-by-exit.md) go with the table. If the server then sends first, its flow is noted as the exit's.

**Fix.** None was built. The daemon could refill the notes from the tracked connections.

**Test.** `a_wildcard_server_that_sends_first_after_a_flush_goes_on_answering_its_caller` is expected to fail.

## Fixed since

Tracking outlasts the flush, and knows that the caller had been answered. That caller's next datagram takes the flow back. A forged one never has been answered, and pins the flow to the overlay instead.

The first version asked a map whether it lacks a key. Linux 6.1 refuses that, and lost all the rules for wildcard servers, as a run on Debian's kernel showed.

**Cost.** One more set. Until the caller sends again, the server's datagrams take the exit. The test above passes.
