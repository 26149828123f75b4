# Bug 1137: a packet that the firewall dropped opened the seal

**Found by** the tester of the seal's fixes, a Claude model that had not written them, on real daemons. No release has it.

**How it showed.** A gateway translates without tracking, to a private address that it has no route to yet. After one packet from that address on the uplink, 5 of 5 datagrams left in the clear. It could be a forged one that the firewall dropped, or a multicast.

**Cause.** The last mend of [1041](bug-1041-stateless-nat-sealed.md) listened for callers before the firewall and before routing. The model that checked that mend saw this, and wrongly judged it too narrow to matter.

**Fix.** The mend is undone, as a leak is worse than a refusal that has a way round.

**Test.** `a_packet_that_is_no_call_opens_no_way_for_what_is_rewritten`.

**Cost.** A private caller whose source is rewritten before routing again gets no answer.
