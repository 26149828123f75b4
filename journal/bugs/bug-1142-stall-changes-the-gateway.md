# Bug 1142: a sender's stall moves a network off its sound gateway (open)

**Found by** a tester of the fixes, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**How it showed.** After half of the sender's stalls of 1.5 or 3 s, a further gateway was in use, and a translated connection was reset. A restart of that length keeps the gateway.

**Cause,** by reading. All tunnels end as the sender wakes, and it takes the first gateway whose route returns, as in [bug 1136](bug-1136-stall-sends-anycast-to-a-drained-node.md).

**No fix was built.** The lead is to await the chosen gateway after a stall, as after a restart.

**Test.** `a_stall_of_the_sender_sends_nothing_to_another_gateway` is expected to fail.
