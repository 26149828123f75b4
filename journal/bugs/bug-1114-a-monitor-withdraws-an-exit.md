# Bug 1114: a monitor's pings withdrew an exit that works

**Found by** the tester of the fix of [bug 1099](bug-1099-a-trickle-keeps-a-dead-exit.md), a Claude model that had not written it, on real daemons.

**How it showed.** An exit marks by destination, and a monitor pings through its dead uplink while the clients of the other are quiet. After a reboot 53 of a client's 65 pings were lost, and after a reload 63. A move to another uplink withdrew the exit for 30 s, and so did a failover to an unused mark. 0.4.0 lost nothing.

**Cause.** That fix weighs what the lost ways have carried against the others. A reboot or a reload wiped those counts, lost packets added to them, and they stayed with a mark that the clients had left.

**Fix.** The rule stays, and its counts are now true.

- They are saved, to four bits. A reload wipes them only if the exit would be away.
- Lost packets add nothing, and a mark that has passed 20 packets counts however slowly they came.
- They follow the traffic. The kernel samples one packet in 16, and `witnesses.rs` keeps eight calls for each mark. While a way is lost they are shown to the firewall, and each that gets another mark takes its share along. One whose first probe missed its packet's mark has no say.

The first guess was to disregard what non-clients send, but the monitor is a client. Never withdrawing a sole exit was dropped on paper, as two exits would still move their clients for nothing.

The tester's scripts now lose no ping, in all three forms.

**Test.** `a_monitor_whose_way_is_lost_does_not_withdraw_it_after_a_reload` and the three behind it failed before. Two unit tests of 1099 now restart with the saved counts, and assert what they did.

**Cost.** An exit with rules for marks updates a small set for one packet in 16, and `nft list ruleset` shows those for 7 s. A dead way that has carried less than the others now keeps the exit for good, as in 0.4.0.

**Left.** A monitor that has sent most of all packets passes for the main client: `nor_one_that_has_sent_most_packets` is expected to fail. So is `a_failover_to_an_unused_mark_ends_the_outage_at_once`, for traffic whose mark no TCP call would get. The calls are not saved, so a restart between the clients' move and the old way's end leaves a monitor its old effect, as a tester showed: `nor_one_on_a_way_that_the_clients_left_before_a_restart`.
