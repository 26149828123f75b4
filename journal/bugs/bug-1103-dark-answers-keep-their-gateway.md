# Bug 1103: flows kept a gateway whose only path back dropped their answers

**Found by** the developer of the last fix of [bug 1004](bug-1004-dark-priority-keeps-its-gateway.md), a Claude model, in whole nodes. 0.4.0 does the same.

**How it showed.** The answers to one priority, service or flow were lost for good, while most from that gateway arrived. Another gateway was sound.

**Cause.** Only the gateway gets that verdict, and it told the sender only of a verdict on most packets.

**Fix.** A new notice names the dark part. A service is the same at either end of a packet, and a flow is named by the sum of its two sockets. So the sender knows its own flows by them, and takes the verdict for its own.

**Cost.** While the fault lasts and the flows have nowhere to go, a notice of up to 530 bytes follows each poll. A relay of 0.4.0 drops it. The move helps only if answers return by the gateway that the calls took, as with an exit or anycast. Otherwise those flows take a longer way in vain.

**Tests.** `flows_leave_a_gateway_whose_answers_of_their_priority_are_dropped` was expected to fail, and passes. See also `so_do_a_flow_and_a_service_whose_answers_alone_are_dropped`.

On four real daemons, an echoed flow was lost for good before, and now for 6.4 s. The sound flow beside it stayed.
