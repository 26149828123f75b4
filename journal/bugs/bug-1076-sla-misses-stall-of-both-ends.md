# Bug 1076: `neap sla` missed a stall of the sender and its neighbours at once

**Found by** the tester of the core, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**How it showed.** Packets came 1.5 s late, in a complete minute with a proven gap of 2 ms.

**Cause.** A stall is [dated by the datagrams that arrive in it](bug-970-sla-omits-wait-in-device.md), and none did. The packets that had waited seemed to follow a pause of their sender.

**Fix.** The node also notes when its own turn is 100 ms late. If the far end then had a silence of at least half that stall, which nothing has measured, the minute is `host_late` and the gap is a range. It is no single figure, since only the control thread may have stood still.

**Test.** `nor_does_a_stall_of_all_nodes_at_once`, which fails without that.

**Cost.** A sparse flow's gap is a range in such a minute. The wait is still missing from the delays.
