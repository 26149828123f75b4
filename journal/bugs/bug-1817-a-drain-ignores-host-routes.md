# Bug 1817: a drain ignored a site of host routes

**Found by** a Claude model's check of the clients and connectors of 0.5.0, on real daemons.

**How it showed.** A router gave its gateways a /32 and a /128. A drain passed while the site still sent through the drained gateway, and the stop cut it off for 8 to 10 s.

**Cause.** Both the hiding of routes from BIRD and the check of what still enters took every single address for an anycast address of the host's.

**Fix.** One function, `networks_behind`, tells both which prefixes stand for other machines: all but default routes, and single addresses that the host has or translates. With `--connections`, a forwarded address may go on answering until its connections have ended, unless the drain hides routes.

**Test.** `a_gateways_drain_waits_until_its_network_sends_through_another` has a /32 too. `an_anycast_address_that_the_host_has_itself_may_go_on_answering` is the other side.

**Cost.** A drain without `--connections` fails while a container behind the host still answers from a shared address. A gateway with a forwarded single address that no other node has stays its router's last resort, as with a network. A standby of 0.5.0 does not report single addresses, so such a site's drain is undone until the standby is upgraded.
