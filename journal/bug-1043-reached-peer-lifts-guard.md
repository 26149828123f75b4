# A new peer inside another node's network lifts its guard

**Found by** the tester of the operator's tools, a Claude model that had not written the code.

**How it showed.** 5 of 5 forwarded packets left in the clear, while `neap why` called them refused. 0.4.0 too.

**Cause.** A tunnel that works there is taken to show that the host's own routes lead to that network.

**Fix.** None. That rule keeps a host from being cut off from its own cloud network, and two tests demand it. Sealing only what is forwarded would cut off that host's containers.

**Test.** `what_the_host_forwards_to_that_network_stays_refused` is expected to fail.
