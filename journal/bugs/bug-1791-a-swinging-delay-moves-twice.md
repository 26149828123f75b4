# Bug 1791: a swinging delay moved a route twice a minute

**Found by** a Claude model's check of 0.5.0 from the outside, on real daemons.

**How it showed.** A tunnel whose delay swung every 20 s moved a next hop twice in 22 s, with fixed tunnels and a steady load.

**Cause.** [The fix of bug 1159](../the-hold-yields-to-the-underlay.md) let a lasting change of length lift the hold once. That bug asked for something which the promise of bounded flapping forbids.

**Fix.** No change of delay lifts the hold, and the code that told a longer path from a queue is gone. News of a new length from a node of 0.5.0 is ignored.

**Test.** `shifts::a_path_that_swings_moves_a_flow_at_most_once_a_minute`. The tests that demanded the early move now demand it within 3 s of the hold's end: two in `shifts`, and `health::the_hold_yields_to_a_tunnel_that_turns_lossy_but_not_to_one_that_turns_slower`. The judge still excuses a change after any `set` event, so the search does not check this.

**Cost.** A route that has just changed stays for up to a minute on a path that has become far longer. In bug 1159's case that was 42 s at 150 ms beside a path of 30, where 0.5.0 took 3.5 s.
