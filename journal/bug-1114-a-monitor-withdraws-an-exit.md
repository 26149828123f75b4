# Bug 1114: a monitor's pings withdraw an exit that works (open)

**Found by** the tester of the fix of [bug 1099](bug-1099-a-trickle-keeps-a-dead-exit.md), a Claude model that had not written it, on real daemons.

**How it shows.** An exit marks by destination, and a monitor pings through its dead uplink while the clients of the other are quiet. After a reboot 53 of a client's 65 pings were lost, and after a reload 63. A move to another uplink withdrew the exit for 30 s. 0.4.0 lost nothing.

**Cause,** by reading. That fix judges by the share of lost packets, and the monitor's are then the only ones. The reload's case is not traced.

**No fix was tried, and it has no test.** The fix of 1099 stays, as without it a dead exit is announced for good.
