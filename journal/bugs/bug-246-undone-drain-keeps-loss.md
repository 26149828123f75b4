# Bug 246: a relay's drain that was undone left its senders with a narrow gateway for a minute

**Found** by the fourth tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0d14617 has it too.

**How it showed.** Draining a relay made another gateway the nearest, and that one's line was narrow. The command undid the drain, and for 60 s still only 1.8 of 5 Mbit/s arrived.

**Cause.** The sender took the move for a mere gain, and held it. Only the end of a drain of the gateway itself brought senders back.

**What is mended.** The check now refuses that drain (bug 244). What was left was a drain that is forced and then undone, or that a policer lets pass the check.

**A fix that was undone.** The hold ended when the map showed a tunnel coming back on the way to the node that was left. Traffic was then back in 4 to 6 s, where it took 56. But the map knows only at which node a tunnel came back. The tester of the fix, a Claude model, showed that an unrelated leaf which came and went made a sender change its gateway five times in 82 s, where it had changed twice. Bounded flapping ranks higher.

**The fix.** The metric itself shows a drain: one or two penalties of a last resort, on a path that is otherwise no longer. Heavy loss, shunning and a path that may be dark all look different. A move for a drain now neither obeys the hold nor starts it, so the way back is an ordinary gain, which does start it.

**Tests.** `a_sender_goes_back_to_its_gateway_when_a_relays_drain_is_undone`, which failed before, and `a_path_that_is_shunned_lossy_or_perhaps_dark_does_not_pass_for_a_drained_one`.

**Cost.** A relay's restart can move a sender to another gateway and back within seconds, where it came back after a minute. An exit's client returns only after 12 s, and no sender returns if both gateways are about equally near.

**A way round.** The fix's tester, a Claude model, found that the sender still stayed for 54 s if the route went round the relay, and so showed no penalty. The end of a node's drain now also ends the holds that began during it: `a_sender_returns_to_its_gateway_when_the_drain_of_a_relay_with_a_way_round_ends`. No record tells of a tunnel's drain, so with a way round that is still held.
