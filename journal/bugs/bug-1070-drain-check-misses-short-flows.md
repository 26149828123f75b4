# Bug 1070: a drain's check overlooked short flows beside a varying load

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**How it showed.** It passed one time in three, though the other gateway refused those flows or had lost their network.

**Cause.** Short flows share out what the meters show beyond the steady ones. That was often nothing, and a flow with no rate was taken to have ended.

**Fix.** A flow that began in the last 5 s counts for at least a byte a second. A first try counted each for one packet, which doubled the rate of single datagrams.

**Test.** `a_check_overlooks_no_short_flows_beside_a_varying_load`, which failed before.

**Cost.** One packet to a network that has no other gateway left refuses a drain for 5 s.
