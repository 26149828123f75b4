# Bug 226: the drain of the last undrained gateway, exit or anycast node succeeded

**Found** by the third tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0d14617 has it too.

**How it showed.** `neap drain && reboot` on both gateways of a network cut it off, and both commands exited with 0.

**Cause.** A prefix without a successor was left out of the traffic that must fit.

**Fix.** A sender names the node itself as the heir of such a prefix. If the prefix is shared and has traffic, the drain is refused. Connections that have stayed with another drained node count too. A sole gateway still drains, as it goes on serving.

**Tests.** That of bug 225, and `the_traffic_of_an_anycast_address_must_fit_the_way_to_its_next_node_and_back`, which had asserted the bug. The tester's script failed before, and passes.

**Cost.** A gateway whose standby is dead needs `--force`.

**A mistake on the way.** The first version missed a prefix whose traffic only went out, and failed the second test.
