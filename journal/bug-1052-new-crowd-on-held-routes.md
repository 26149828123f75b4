# Bug 1052: many small new flows wait out their routes' holds (open)

**Found by** the search's family `crowds`, on seed 182, and traced by the lead developer, a Claude model. It has not been shown on real daemons.

**How it shows.** A trunk of 38 Mbit/s is offered 65 for most of a minute, beside an idle wide one.

**Cause.** 1,569 routes changed their next hop for a slight gain, many of them while idle. Their flows began a few seconds later. A route on hold may leave an overflow only if its own new flows have added 6% of the line. Each of these adds under 0.1%, though together they add 70%. So this is what the fix of bug 849 has left.

**Not tried.** The judge already excuses what all routes together have added to a queue, so the owner could add up the offers. But it asks only its heaviest senders, which are those that have grown, and never hears of flows that have ended. Such a sum would lift holds under a steady churn of sessions. Another way is to keep idle routes from spending their hold on a slight gain.

**Test, expected to fail.** `a_crowd_of_new_flows_leaves_an_overflow_though_their_idle_routes_have_just_changed`.

**The family.** Of its 91 networks with under 1,000 routes among seeds 100 to 199, 0.4.0 leaves flows stuck in 34. With the fix of [bug 1003](bug-1003-overflows-in-a-row.md) it is 6, and 3 of the 9 larger ones. None breaks another verdict.
