# Bug 1028: a route's return left its detoured flows behind

Found by the seeded search, and traced by a Claude model. All figures are of the simulator.

**Cause.** Flows may return to a next hop that was left only a second after the hold has ended. A route that was urgently slow returned without that wait. Its own node then refused the claims of its detoured flows, and the new hold kept them slow for another minute.

**Fix.** A route with detours waits for that second too. Seed 9800428 broke Locality in 11 of 16 draws, and now in 2.

**A wrong guess.** Seed 9804785 looked alike, and we blamed a stale map. Neither a fresher one nor waiting for it helped. Its flow is so thin that the meter did not show it at that moment.

**Test.** `detoured_flows_come_along_when_the_route_returns_at_the_end_of_its_hold`, which failed before.

**Cost.** One more second on the slow path.
