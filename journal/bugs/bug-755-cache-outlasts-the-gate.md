# The route cache outlasted the gate

**Found by** the model that mended [640](../both-defences-down.md).

**How it showed.** 43 packets left in the clear in 25 deletions of the rules that left the gate to the last.

**Cause.** For some microseconds the cached default route still has the realm that the seal takes as proof.

**Fix.** No set of rules helps: the last jump over the main table gives the proof by itself, so one deletion always leads from proof to an open route. But nftables can ask IPv4's rules after all, by having a packet routed again. The first packet of each call that has the realm gets the mark 81, for which only the gate has an answer, and is then routed a third time without it.

At first a socket that names an interface found no answer, and its calls to a new LAN were refused. The project's own test showed that, and was wrongly taken for a flaky one, so the fault was on the main branch for two minutes.

Routing again forgets the user, so nothing is confirmed beside a rule for users, ports, protocols or interfaces. Nor is a call that is untracked or has a mark. It also forgets `IP_UNICAST_IF`, which sent exempt calls by the wrong uplink, as a tester showed, a Claude model. So a host with several uplinks confirms nothing: `an_exempt_call_leaves_by_the_uplink_that_it_prefers`.

**Test.** `nor_does_a_proof_that_has_outlasted_the_gate`, in which a rule stands in for the cache, so that it needs no race. The racing test passes too. `nor_does_such_a_proof_beside_a_rule_for_users` is expected to fail.

**Cost.** Two more lookups for each call from an outside address. Such calls are refused while `neap-sink` is deleted and no daemon runs, as they were for IPv6.

**Since then** that lock-out is gone. The gate's answer has a second route, by `lo`, which outlasts the device: `an_exempt_call_passes_while_the_sink_is_gone`. It has Neap's protocol, so that the known ways to remove Neap take it too. Only a flush of the routes together with the loss of the device still refuses such calls.
