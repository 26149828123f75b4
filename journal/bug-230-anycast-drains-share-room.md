# Bug 230: two drains of anycast nodes count on the same room (open)

**Found** by the third tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0d14617 has it too.

**How it shows.** Two of three nodes are drained in turn, each with 6 Mbit/s of running UDP, and the way to the third carries 9. Both drains succeed, and 8 of 12 Mbit/s arrive after the stops.

**Cause.** Running connections stay with a drained node, so the first drain's traffic has not moved when its turn ends. The second check adds only its own node's traffic.

**Next to try.** Add what other drained nodes still serve of the same prefixes to the demands, from their present node to the heir. The fix of bug 226 already asks their senders. No fix was built, and there is no test yet.
