# Bug 264: while the device was down, packets for the node's own IPv6 address took the default route

**Found** by a tester of the host, a Claude model that had not written the code, on real daemons. 0d14617 does it too.

**How it showed.** About one datagram left in the clear each time that someone took the device down.

**Cause.** A device that is down loses its IPv6 addresses, and only a shared address had a guard behind it.

**Tried, and undone.** An `unreachable` route in the main table for each IPv6 address in `addresses` ended it: the tester's script counted none. But every node then had a guard that `neap forget` cannot lift, and a host with a `table` of its own had a route of ours in its main table, against `routes_go_to_the_chosen_table_and_leave_the_one_before`.
A table of its own for these would give every node policy rules, which most now lack. Either is a change for all nodes, against some milliseconds of a host's packets to itself after someone has taken the device down.

**Still open.** `the_nodes_own_ipv6_address_is_refused_while_the_device_is_down` is expected to fail. An address with a length, such as `/64`, has the guard of its network.

**Closed since** by [the seal](../seal.md).
