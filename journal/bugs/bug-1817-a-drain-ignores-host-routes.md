# Bug 1817: a drain ignored a site of host routes

**Found by** a Claude model's check of the clients and connectors of 0.5.0, on real daemons.

**How it showed.** A router gave its gateways a /32 and a /128. A drain passed while the site still sent through the drained gateway, and the stop cut it off for 8 to 10 s.

**Cause.** Both the hiding of routes from BIRD and the check of what still enters took every single address for an anycast address of the host's.

**Fix.** One function, `networks_behind`, tells both which prefixes stand for other machines: all but default routes, and single addresses that the host has or translates. With `--connections`, a forwarded address may go on answering until its connections have ended, unless the drain hides routes.

That passed the script, which pings. But a TCP connection to a single address stays with its node, so the far end went on sending through the drained gateway, and the stop stalled it for 6.7 s. A drain of a host that forwards to a shared single address therefore always waits for its connections, within `--wait` if `--connections` is not given.

**Test.** `a_gateways_drain_waits_until_its_network_sends_through_another` has a /32 too. `an_anycast_address_that_the_host_has_itself_may_go_on_answering` is the other side, and `a_drain_fails_while_a_connection_to_an_address_behind_the_host_stays_with_it` has the connections.

**Cost.** A drain without `--connections` fails while a container or server behind the host still has traffic on an old connection to a shared address. A gateway with a forwarded single address that no other node has stays its router's last resort, as with a network.
