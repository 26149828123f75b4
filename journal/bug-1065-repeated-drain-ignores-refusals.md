# Bug 1065: a repeated drain exited with 0 while the other gateway refused everything

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**Cause.** Nothing was left to move, so no sender or heir was asked.

**Fix.** A drained gateway asks the others whether they refuse, of what they now get for the shared prefixes, anything that it would take. The senders' losses cannot tell, as there is no time before the drain to compare them with.

**Test.** `a_repeated_drain_fails_while_the_other_gateway_refuses_the_traffic`, which failed before.

**Cost.** It also fails for such traffic that has always gone to the other gateway. The repeated drain of a relay or a tunnel still watches only the tunnels.

**A fix for that was built.** It asks the senders about the traffic that would have an equally short way across what is drained. It passed in virtual time, but was finished too late to be checked, and is not in the product. `a_repeated_drain_fails_while_another_relay_refuses_the_traffic` is expected to fail.
