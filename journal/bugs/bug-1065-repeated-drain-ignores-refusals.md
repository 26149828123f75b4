# Bug 1065: a repeated drain exited with 0 while the other gateway refused everything

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**Cause.** Nothing was left to move, so no sender or heir was asked.

**Fix.** A drained gateway asks the others whether they refuse, of what they now get for the shared prefixes, anything that it would take. The senders' losses cannot tell, as there is no time before the drain to compare them with.

**Test.** `a_repeated_drain_fails_while_the_other_gateway_refuses_the_traffic`, which failed before.

**Cost.** It also fails for such traffic that has always gone to the other gateway.

**The repeated drain of a relay or a tunnel** still watched only the tunnels, so it passed while another relay or gateway refused everything. No node remembers what the first drain moved. It is now taken to be the traffic that would have a sound way across what is drained, about as short as its present one. That must not be lost on its way, nor refused by a gateway that has taken another's place. `a_repeated_drain_fails_while_another_relay_refuses_the_traffic` and `a_relays_repeated_drain_fails_…` failed before, and so did the first case on real daemons.

It costs a question to up to 256 nodes, and a few seconds for their reports. A repeated drain also fails for loss in the far end's host, and for any refusals of a gateway of 0.4.0. It undoes nothing.

The tester of this fix, a Claude model, showed that it now also fails for loss at a relay that both ways cross, where it used to pass. That stays, as passing while the moved traffic is lost was worse. `a_repeated_drain_passes_if_a_relay_on_both_ways_refuses_the_traffic` is expected to fail.
