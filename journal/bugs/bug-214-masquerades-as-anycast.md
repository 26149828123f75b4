# Bug 214: after a change of its own address, a node masqueraded as its anycast address

**Found** by a tester of the host, a Claude model that had not written the code, on real daemons. 0d14617 does it too.

**How it showed.** No container behind the node got an answer, and a restart did not help.

**Cause.** IPv4 masquerades as the device's first address, and a new one comes last.

**Fix.** Shared addresses that stand before the first of `addresses` are moved behind it. A copy with another length holds each meanwhile. No other order is touched, since moving an address ends the connections that are masqueraded as it.

**Test.** `a_shared_address_does_not_come_first_on_the_device_when_the_nodes_own_changes`, which failed before.

**Cost.** Connections that were masqueraded as the shared address end when it is moved.
