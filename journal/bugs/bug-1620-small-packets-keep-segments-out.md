# Bug 1620: small packets keep the segments out of a slow line

**How it showed.** `a_slow_tunnel_stays_up_under_a_storm_of_records` failed in 5 of 60 runs. In four, the last record had not crossed a line of 64 kbit/s 30 s after the storm. In one, the tunnel went down as unacknowledged.

**Cause, from a trace of every packet.** The budget had rightly fallen to 1.5 kB/s, but the line of 8 kB/s stayed full with packets that the budget does not cover:

| packets | kB/s | why they were sent |
|---|---|---|
| beats, and answers to pings | 2.4 to 4.7 | Two segments in a row take the line for 240 ms. The far end took that for a stall, and pinged in every tick to watch for more. |
| padding | 2.1 | The storm had left the loss in doubt. This is already the ration. |
| hellos | 1.0 | Half of them answered pings. |

A full queue that counts bytes still has room for a small packet, so only the segments were dropped. In one run none arrived for 25 s.

**Fix.** While the segments use up a budget that has been lowered, the link counts as full of them. It sends padding only every 2 s and no beats to measure loss, and its hellos say *saturated*. The far end already judged no silence of a saturated neighbour as a stall, and now it does not ping to watch for one either.

**What each part gains.** These are the longest waits for the last record in 40 seeds of virtual time, in seconds. The rig's headers are 14 bytes shorter than Ethernet's, so its 48 kbit/s behave about like the real 64.

| change | 48 kbit/s | 32 kbit/s |
|---|---|---|
| none | over 60, and 4 downs | over 60, and 11 downs |
| only fewer tests | 17 | over 60, and 3 downs |
| only *saturated*, and no watch | 13 | 51 |
| both, which is the fix | 6 | 14 |
| both, and the base round trip may not rise meanwhile | 6 | 12 |

The last was left out, as it gains too little to tell from chance.

**Cost.** Padding is also what finds a fault that only a thin flow meets. On a line of 64 kbit/s during a storm, with one ping a second of which a firewall dropped just that size, the loss was shown after 25, 35 and 37 s, against 1.7 and 3.5 s before. With five pings a second there was no difference. Letting padding hurry while its own loss is suspect may mend that, and has not been tried.

**Wrong guesses.** The first suspect was the way that records are fetched, which was sound. A first model in virtual time did not show the fault, since its queue dropped packets whatever their size.

**Test.** `tests_and_pings_leave_a_slow_line_to_a_storm_of_records`.
