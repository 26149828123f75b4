# Bug 242: an address that the daemon put back came behind the anycast one

**Found** by a tester of the host, a Claude model that had not written the code, on real daemons. It was a rest of bug 214.

**How it showed.** After someone deleted the node's own address from the device, masqueraded containers got no answers.

**Cause.** The addresses were put in order only for a reload or a change of what is shared.

**Fix.** Setting the device up again orders them too. Doing it at each audit was set aside: where the kernel will not keep the order, as for a secondary address, each try would have asked for the next audit.

**Test.** The last step of `a_shared_address_does_not_come_first_on_the_device_when_the_nodes_own_changes`, which failed before.

**Cost.** None beyond that of bug 214.
