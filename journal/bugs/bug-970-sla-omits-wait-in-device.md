# `neap sla` left out the wait before a packet was read

**Found by** a model that listed what the journal and the manual of 0c5338a0 admit.

**How it showed.** A stall gave a worst delay of 30 ms for 272.

**Cause.** The device keeps no times.

**Fix.** The tunnels' datagrams do, and show when a stall began. The frames that gathered are taken to have come evenly since. The first version still missed some pauses on real daemons, probably because `epoll` answers a paused thread with what was ready before. After a long sleep the thread now asks again.

**Test.** `the_wait_for_a_stalled_sender_is_part_of_the_delay`, and on real daemons `the_wait_for_a_paused_daemon_is_part_of_the_delay_or_of_the_gap`. The latter replaces an expected failure that could not pass: a pause of 1 s ends the epoch, so its packets are lost and have no delay.

**Cost.** One more system call after a sleep of 25 ms. Such delays are estimates.
