# Bug 1033: `neap map --scenario` dropped priority and protection

**Found by** the independent checks of 0c5338a0, as a lead, by a model that had not written the code.

**How it showed.** Every exported flow was an ordinary one.

**Cause.** The census did not carry them.

**Fix.** An answer has a byte for each group of flows, where 0.4.0 ignores it.

**Test.** `an_exported_scenario_keeps_the_priority_and_protection_of_a_far_nodes_flows`, written with the fix.

**Cost.** That byte. Flows whose answer comes from or through a node of 0.4.0 are still ordinary.
