# Bug 925: a checked drain handed traffic to a node that refused it

**Found by** the tester of the operator's tools, a Claude model that had not written the code.

**How it showed.** The other gateway did not accept the sender's network, or the other relay had older tenants. `neap drain` exited with 0, and all the traffic was lost.

**Cause.** The watch looked only at the tunnels' loss.

**Fix.** It also asks each sender what its far ends have reported since the drain. A class that loses 2% more than before, in two blocks running, undoes the drain. The check also refuses to move traffic to a relay whose tenants neither the drained node nor the traffic's ends have.

**What failed.** Undoing alone did not mend the relay's case. Refused traffic looks for no other path, so between two relays of equal delay it stayed where it was lost.

**The other gateway is now asked first,** about pairs of addresses. The 16 heaviest senders share 16 errands of ten pairs each. At first only the heaviest flow between each two prefixes was asked about. The tester of this fix, a Claude model, showed that a tenant on half a network went unseen. The test for that is `so_it_does_for_a_thin_flow_to_a_part_of_the_network`.

**The check passed all that it had not asked about.** Asking about everything would take minutes in a large fleet. So both gateways now say, in one errand, which of the fleet's prefixes they take no packets from. An heir with the same tenants that refuses no more of a sender needs no further question, however many senders and addresses there are. The 16 questions go to the others, and if they do not suffice, or a node runs 0.4.0, `--check` exits with 3. `so_it_does_for_the_lightest_of_many_senders_…` and `a_check_of_very_many_addresses_…` failed before.

**What is left.** A drain goes ahead in spite of that doubt. What is then refused is lost for some 10 s, until it is undone. A sender of 0.4.0 does not say, and is taken to lose nothing.

**Tests.** `a_drain_is_refused_if_another_relays_tenants_may_refuse_the_traffic` and `a_drain_is_undone_if_another_gateway_refuses_the_traffic`, which both failed before. `a_check_finds_that_another_gateway_would_refuse_the_traffic` failed until the gateway was asked.

**Cost.** A drain waits for one block's report, which may add a second or two. While tenants differ, a drain may need `--force` though nothing would be refused.

A gateway first judged each prefix by its first address, which may be another node's. A Claude model found that in its test of the fix, and `a_senders_network_is_not_judged_by_another_nodes_part_of_it` has the case.

Traffic that an undone drain leaves at an equally near relay which refuses it stays there. Its sender sees just what it sees in [bug 917](bug-917-path-check-leads-round-tenants.md), where leaving that relay is the leak.
