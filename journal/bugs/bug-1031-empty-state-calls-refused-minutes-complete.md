# Bug 1031: a node without its state called refused minutes complete

**Found by** the independent checks of 0c5338a0, as a lead, by a model that had not written the code.

**How it showed.** Its far end was dead and a guard refused every packet, yet the minutes read as idle.

**Cause.** Only the state said which nodes had had traffic.

**Fix.** After a start without state, minutes are lacking for all sites while any guard from before has no node, for up to an hour. The state keeps those guards, since a tester, a Claude model, showed that a second restart forgot them. If the host has lost its guards too, nothing is left to go by.

**Test.** `a_node_that_has_lost_its_disk_calls_no_minute_complete_while_its_guards_refuse_packets`, which failed before.

**Cost.** That hour is lacking even if the dead node had no traffic. `neap forget` ends it.
