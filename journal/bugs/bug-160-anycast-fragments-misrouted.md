# Bug 160: under load, later fragments of an anycast flow went to another flow's node

**Found by** a tester of earlier fixes, a Claude model that had not written the code. 0d14617 has it too.

**How it showed.** Two flows of fragmented datagrams went from one host to one anycast address, at different nodes. About one datagram in 80,000 was never whole, and no counter moved.

**Cause.** Only a first fragment has the ports, and it leaves word for the others. If a read ended inside a datagram, the thread with the next read could look before that word was left.

**Fix.** A thread whose read has fragments routes it before the next may be read. Sealing and sending still run side by side.

**Test.** `under_load_no_fragment_of_an_anycast_flow_goes_to_another_flows_node`. On three cores it failed four runs of five before. Its first version also failed after the fix, as it sent so fast that the host dropped first fragments.

**Cost.** While a host sends fragments, one thread at a time routes its packets. Each frame from the host is parsed once more, which was not timed.
