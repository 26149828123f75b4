# Bug 1052: many small new flows wait out their routes' holds

**Found by** the search's family `crowds`, on seed 182, and traced by the lead developer, a Claude model. It has not been shown on real daemons.

**How it shows.** A trunk of 38 Mbit/s is offered 65 for most of a minute, beside an idle wide one.

**Cause.** 1,569 routes changed their next hop for a slight gain, many of them while idle. Their flows began a few seconds later. A route on hold may leave an overflow only if its own new flows have added 6% of the line. Each of these adds under 0.1%, though together they add 70%. So this is what the fix of bug 849 has left.

**Fix.** The owner adds up the growth that the offers tell of, in `admission/growth.rs`. That sum alone would lift holds under a steady churn, since routes whose flows have ended make no offer. So the owner also keeps each link's load of the last minute, and takes off whatever its older senders no longer send. From 8% of the line, routes that have themselves grown may leave. The judge has always excused that from 5%.

A claim for under 40 packets a second used to tell no age, so such new flows were refused the old next hop. That rule only made up for the simulator, whose meter took a flow for new after a pause of 0.3 s. The daemon's waits 10 s. The simulator's now does too, and the rule is gone.

**What failed.** At first any growth above zero let a route share in the excuse. Seven routes whose flows had begun just before their change then moved twice, on the noise of their meters. A fifth of a route's load must now be new.
Keeping idle routes from small gains was not built: routes with a little old traffic would have stayed stuck, and new flows would begin on worse paths.

**Cost.** The first rounds only gather offers, 64 in each. An owner of 0.4.0 still holds such a crowd.

**Tests.** `a_crowd_of_new_flows_leaves_an_overflow_though_their_idle_routes_have_just_changed` failed before. Those in `growth.rs` show that churn and rerouted load excuse nothing.

**The family,** before this fix. Of its 91 networks with under 1,000 routes among seeds 100 to 199, 0.4.0 leaves flows stuck in 34. With the fix of [bug 1003](bug-1003-overflows-in-a-row.md) it is 6, and 3 of the 9 larger ones. None breaks another verdict.
