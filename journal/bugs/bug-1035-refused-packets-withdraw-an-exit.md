# Packets that an exit refused by their mark withdrew it

**Found by** the tester of clients and connectors, a Claude model that had not written the code.

**How it showed.** One client's call to a mail port cut all clients off for good.

**Cause.** The exit went by the most common mark since its firewall last changed, and a withdrawn exit gets no further packet.

**Fix.** A mark without a way counts only if most packets have lately had a way with it. That is saved. Under 20 packets decide for 30 s at most.

The first fix let any 20 packets decide, and a second tester got there with seven connections.

**Test.** `packets_that_an_exit_refuses_by_their_mark_do_not_withdraw_it`.

**Cost.** That left an exit announced whose marked way was down at its first start, as a third tester showed. So 64 refused packets now withdraw one that has never passed any, for ten minutes at a time, even if they are refused on purpose.

The same tester moved the clients to another mark by a map, and the old mark's loss withdrew the exit. The other marks' counts now halve at each look at which one with a way leads. The last two tests of `exits.rs` show both.

**Since then** the exit [asks its firewall with probes](../an-exits-way-out.md). Refused packets no longer withdraw a new exit through which its clients could browse.
