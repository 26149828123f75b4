# The extended data header

**The problem.** Priority, counts from end to end, protection and tenants all need room. A packet of 1,350 bytes on a tunnel of 1,420 stays whole for six hops with one byte to spare.

All options were weighed on paper.

| option | hops at full size | why not |
|---|---|---|
| a stream id and a sequence number on every packet, 4 bytes | 4 | server to server is often five or six, and threads would share a counter for each packet |
| the same, with the epoch tag cut to 16 bits | 5 | it weakens the check that keeps out stale packets |
| **the spare byte holds priority, a path label and a flag for options** | 6 | chosen |

Every packet is counted by its label, so only a few need a number: the stamp. It goes only on a packet with room under the MTU, so a stream of only full-size packets has no figures for delay.

**For later work.** Relays copy options unread, and kinds from 8 up are critical. A protected packet's number, a parity packet's description or a tenant can each be one: no node that would ignore it delivers the packet,
and no relay passes it to a neighbour of 0.3.0. A receipt shows whether labels survive a path, and so whether such options will. Figures for each class need an option that names it.

A record has no capabilities. A relay of 0.3.0 would strip them, and a receipt is better proof that an egress counts.
