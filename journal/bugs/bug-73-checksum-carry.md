# Bug 73: some payloads got a wrong checksum

**Found by.** The check of tunnels and forwarding at 0d14617, by a model that had not written the code.

**How it showed.** A datagram with certain bytes never arrived, and a build with overflow checks panicked.

**Cause.** `internet-checksum` 0.2.1, its latest release, loses a carry in its sum.

**Fix.** Payloads are summed by `etherparse`. The old library remains for headers of 20 bytes and for updates of one word.

**Tests.** `no_carry_is_lost_from_a_checksum` in `packet/tests/offload.rs` compares with a plain reference, and failed before.

**Cost.** Two more dependencies. [TCP's speed](bug-63-merged-udp.md) is about the same.
