# Bug 1119: `neap apply` gave a node a live machine's address without `--force`

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**How it showed.** A new node had an address inside another's LAN. When it started, that LAN's machine lost all its traffic.

**Cause.** The search for diverted traffic took a policy's networks and what live nodes offered, but not the nodes' `addresses`.

**Fix.** It takes those too. Addresses that follow from an id stay exempt, as `networks` sets their range aside for the nodes.

**Test.** `an_address_inside_a_live_lan_must_be_meant_unless_it_is_a_gateways`, which failed before. The tester's script passes.

**Cost.** An unused address inside another node's network needs `--force` too.
