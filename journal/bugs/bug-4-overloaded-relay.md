# Bug 4: nobody left an overloaded relay

**Found** by the check of recorded traffic at 0d14617, by a Claude model that had not written the code.

**How it showed.** A relay with one core was sent 5 Gbit/s. A game that crossed it lost 20 to 90% for as long as the load lasted, beside an idle path. The sender showed no loss, no queue and no pace.

**Cause.** A host that drops data unread says so in its hellos, so that a stall is not taken for a narrow or lossy tunnel. The sender threw that loss away, and put nothing in its place.

**Fix.** `link/capacity/far_host.rs` gives the far host a limit of its own, once it keeps shedding. The sender paces to it, which moves the drops into the sender's fair queue, and admission sheds the excess onto detours. The cost is untouched.

Simply counting the loss was set aside on reading the code. A host sheds in bursts and its hellos show no queue, which matches none of the detector's signs. And on a shared uplink, one far host would have limited all the links.

The first version kept the limit for ten minutes, like a tunnel's. A tester of the fix, a Claude model, made a relay slow for 8 s, and flows then lost 44% beside it for minutes: grants kept away the only traffic that could refute the limit.
It now lapses after 10 s, and lasts longer each time that it is found again (`a_limit_soon_stops_bounding_grants_unless_it_keeps_being_found`). So flows may return to a relay that is still too small, and wait out a hold there, paced.

**Tests.** `a_host_that_owns_up_to_its_drops_is_a_bottleneck_that_adds_nothing_to_the_cost` in `sim/tests/capacity/host.rs` failed before the fix: 400,000 of 600,000 packets arrived.
It replaces a test that demanded the bug, whose sound part is kept as `a_host_that_owns_up_to_a_brief_overload_teaches_no_capacity`.

**Cost.** An overloaded host is sent up to a tenth less than it could take. Where there is no other way, the pace tests it about every 5 s, and it then sheds for a moment. Large packets can be held to the bit rate that small ones taught for up to 8 s, where the old test allowed no limit at all. Two reviewers found the replacement test looser in that, and accepted it as this fix's cost.
A sender of 0d14617 still floods. The host's own shedding is as blind as before: all data of a receive queue, until the senders are paced.
In the case that showed the bug, the game lost 0.0% from 70 to 100 s with the first version. With the final one it lost 3.1% and 0.7%, on a busier machine where the other way's relays were overloaded too. How much of that is due to the shorter limit was not found out.

**An open lead.** A later tester saw a limit outlive a slow spell by over 90 s in one run of 34, on saturated cores, and could not repeat it.

**Run again** after the fix of [bug 169](bug-169-overloaded-host-left-unpaced.md), three times on cores that other work shared. The game lost 0.9%, 0.8% and 1.6% from 70 to 100 s, and the last run failed the script's bound of 1%.

## The thin flow's last percent

**Cause.** The pace tests the limit about every 5 s. The host then falls 100 ms behind, and refuses all data until it is 25 ms behind. Those 75 ms in 5 s are 1.5%, of the game as of the flood.
That was worked out from the code, and agrees with the figures above.

**Fix.** The host first refuses only messages that are over half as long as the flood's. The script's game then lost 0.0%, while the relay and the destination each shed some 19,000 messages.

**Tests.** `short_messages_are_spared_until_they_fill_the_queue_or_the_spell_drags_on` in `forward/shedding.rs`, and the test of the kernel's filter in `sys/udp/mod.rs`.

**Cost.** A flood of short messages beside a few long ones may fill a further sixteenth of the queue, or take 0.3 s more, before it is refused.

**What is left.** The kernel sees only lengths. A thin flow still loses if the flood's messages are as short as its own, or if a network card merges its packet into one of them.
`a_host_that_stays_overloaded_sheds_nothing_once_it_is_paced` is expected to fail. Rarer tests were set aside, as the manual promises one every 5 s. So was dropping by flow after opening the packets, which would save a relay too little work.
With the game's packets as long as the flood's, the script's game lost 1.7%, since the sender puts them into the same messages.
