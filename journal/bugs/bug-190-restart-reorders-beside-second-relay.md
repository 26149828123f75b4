# 190. A restart reordered packets when the node had two relays

Fixed. A regression from the fix of bug 50. Found by the test of the day's fixes to restarts, by a Claude model that had not written the code.

**How it showed.** In six restarts of eight, about 20 packets were overtaken, by up to 120 ms of traffic.

**Cause.** The nearer relay's retraction came first, so the sender repaired its route, and a few packets went to wait at the other relay. That short line left at once, while the first relay paced its older packets.

**Fix.** When the route to a node that has said that it is stopping is repaired, its packets wait until the route changes again, for 0.1 s at most.

**A mistake on the way.** The first version waited out the 0.1 s even when the node was back sooner, which added 50 ms to a quick restart.

**Cost.** A real repair of the route to a node that was drained in the last 12 s holds its packets for 0.1 s.
The route may still come back by the longer way first, as it did in one restart of 25. Changing back then reorders by the difference between the ways, like any change of path.

**Test.** `no_packet_goes_to_wait_at_a_second_relay_where_it_would_overtake_those_at_the_first`, which failed before.
