# A network that was taken out stayed refused while another was suspended

**Found by** the check of the host, gateways, exits and anycast at 0d14617, by a model that had not written the code.

**How it showed.** After one container had gone, a network that left `announce` stayed refused for a day, and its sources were believed.

**Cause.** A record had one bit for all that is suspended.

**Fix.** The record also has a Bloom filter of the lost networks. A whole list would not fit a part that older nodes can read. An error of the filter keeps a guard, and never lifts one. Single addresses have their own half, which dozens of lost ones fill, so among those the bug remains. No filter of this size can do much better: naming 200 lost addresses takes more than its 16 bytes. A full fix needs the list in messages of its own, flooded at each container's end, and was not tried, as the error keeps a guard and `neap forget` lifts it. The bug also remains behind a relay of the last release, which drops the filter.

**Test.** `a_network_that_is_taken_out_loses_its_guard_though_another_is_suspended`. `a_digest_tells_single_addresses_apart_however_many_it_has` is expected to fail.

**Cost.** 33 bytes in each part of such a record.
