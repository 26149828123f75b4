# Bug 1778: two near NATs do not connect if the hub's routes are uneven

Found by a Claude model's check of users' reports against 0.5.0, on real daemons.

**How it showed.** Two relays were 2 ms apart, and the hub's route to one was 12 ms longer. They never got a direct tunnel, though calls came through and were answered.

**Cause.** Their virtual clocks were 6 ms apart, so the earlier call was dropped. That was always the proposer's, and only the proposer has a question to ask.

**Fix.** After a meeting that has failed, the proposer calls 300 ms late, when the other's call has opened its NAT. Every other try is still on time.

**Cost.** Such a pair connects at its second meeting, about a minute later. NATs that need the calls to cross get half as many useful tries.

**Test.** `they_meet_though_uneven_routes_have_set_their_clocks_apart`.
