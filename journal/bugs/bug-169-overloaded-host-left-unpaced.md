# Bug 169: an overloaded host's senders gave up pacing for 30 s

**Found** by a tester of recorded traffic, a Claude model that had not written the code. It is a gap in the fix of [bug 4](bug-4-overloaded-relay.md).

**How it showed.** A host with one core was sent 3.4 Gbit/s. After another program had competed for that core for 4 s, a game lost 40 to 68% for 30 to 70 s.

**Cause.** Two lower limits in a row that did not halve the loss were taken to show that our load was not its cause, and all shedding was then ignored for 30 s. A host that keeps getting slower gives just that.

**Fix.** Shedding is ignored only while it stays under 15%, and under twice what it was with the pace. In two runs of the tester's script the game lost at most 3% in any undisturbed 10 s.

**Test.** `a_host_that_keeps_getting_slower_for_a_while_is_paced_afterwards` in `link/capacity/far_host.rs`.

**Cost.** Where a host sheds over 15% whatever we send, the pace now falls and starts afresh every few seconds, which costs bulk traffic throughput. The game still loses about a fifth in the 10 s that hold the competition.
