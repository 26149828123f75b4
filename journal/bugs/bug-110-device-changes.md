# Three changes to the device were never mended

**Found by** a tester of the host, a Claude model, on 0d14617.

**How it showed.** A rename detached the fence. A flush of its routes in all tables left the node dark. An IPv6 address did not return after IPv6 had been off.

**Cause.** The device was watched by its index, only a missing address had it set up again, and that was tried once.

**Fix.** It gets its name back. When a route that the kernel gave it goes, the daemon looks, and takes it down and up if one is missing. Missing addresses are tried again each second.

**Test.** `the_device_gets_its_name_its_local_routes_and_its_ipv6_address_back`, on real daemons. It fails on 0d14617.

**Cost.** The fence is off between a rename and the daemon's answer to its notice. A flush during a backlog of routes is not seen.

A first version dropped a second flush within 2 s, as a tester of the fix found. It is now put off instead, by a rest that doubles while the tries do not help.
