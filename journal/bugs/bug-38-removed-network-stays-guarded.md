# A network that was taken out stayed refused while another was suspended

**Found by** the check of the host, gateways, exits and anycast at 0d14617, by a model that had not written the code.

**How it showed.** After one container had gone, a network that left `announce` stayed refused for a day, and its sources were believed.

**Cause.** A record had one bit for all that is suspended.

**Fix.** The record also has a Bloom filter of the lost networks. A whole list would not fit a part that older nodes can read. An error of the filter keeps a guard, and never lifts one. Single addresses have their own half, which dozens of lost ones fill, so among those the bug remains. The bug also remains behind a relay of the last release, which drops the filter.

**Still open.** No fix fits the room that a record's part has, which is about 120 bytes with the filter's own. A receiver may have missed any editions, so the record alone must tell which of up to 2,048 addresses are lost, and that takes about a bit for each. These were weighed, and none was built:

- Naming what was withdrawn is exact, but only some five IPv6 addresses fit.
- A second filter of 32 bytes, of what was withdrawn, is safe if the sender checks that no lost address matches it. In a model with random hashes it held a median of 25 addresses beside 50 lost ones, and 10 beside 1,000. So it would only narrow the bug.
- Announcing the lost addresses for one edition would clear the rest with no new format. It would also draw their traffic from the nodes that have them now.
- The whole list in parts of its own is a safe and full fix. It adds up to 17 kB to a record that goes to every node at each container's end, and changes how parts are joined beside the last release. There was no time left for a tester to try that, and today's error only keeps a guard, which `neap forget` lifts.

**Test.** `a_network_that_is_taken_out_loses_its_guard_though_another_is_suspended`. `a_digest_tells_single_addresses_apart_however_many_it_has` is expected to fail.

**Cost.** 33 bytes in each part of such a record.

**Later.** [A guard goes only on its owner's word](../guards-owners-word.md) closes this.

**More than 256 at once.** A record names 256 withdrawals at most, and 0.4.0 drops a longer one. So they now take turns of 10 s, and every running node hears of all: `many_withdrawals_are_named_in_turn_and_then_the_record_rests`. That costs one edition for each turn. Going round for ever would flood the fleet for ever, so `a_node_that_was_away_meanwhile_hears_of_them_all` is expected to fail.
