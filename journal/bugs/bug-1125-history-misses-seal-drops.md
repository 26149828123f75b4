# Bug 1125: the history gave the all-clear while the seal dropped every packet

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. It was never released.

**How it showed.** A gateway translated an address to a server, and lost its route there. Its seal stopped 4,910 of 5,893 packets, and `neap history` said that no host had recorded any trouble.

**Cause.** A host's reading summed the daemon's drops and the device's. Only `neap status` had the seal's.

**Fix.** The reading has those too.

**Test.** `each_packet_that_the_seal_stops_is_a_drop_of_its_host`, which fails without the fix. The tester's script passes.

**Cost.** The kernel's count is read every 5 s, so these drops are dated up to 5 s late. A second tester, also a Claude model, showed that they are missed if the firewall is flushed in that time. Stray packets that the seal stops are a trouble too, as a guard's are.
