# Bug 701: a rewired interface got credit for another neighbour's table

**Found by** the model that wrote [the rule](../a-dead-peer-at-the-gate.md), from reading. No check had seen it at work.

**How it showed.** A node had two interfaces to one neighbour. During its orderly restart, one came to lead to a distant third node. It then relayed without that node's table, against Safe restart.

**Cause.** The handover let the table of the tunnel in use stand for its former siblings, until one of them greeted as another node.

**Fix.** The credit now goes only to built-in tunnels with the same key, which no other node can answer. Every interface is waited for, which is also what the simulator does and the judge demands.

**Not built.** Handing siblings over in the simulator would have needed a judge that asks for less. Dropping the rule altogether would make a hub wait for thousands of key exchanges.

**Cost.** A restart waits for the table on its slowest parallel interface, as a crash does.

**Test.** `an_interface_that_is_rewired_during_a_restart_gets_no_credit_for_its_former_neighbours_table`, in `crates/node/tests/node/gates.rs`. Its first forms failed with the fix too: they looked for the far nodes' names, which come a round trip after the table. The last form was run again without the fix, and failed.
