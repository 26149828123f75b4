# Bug 1093: the move was spent just before the best path reopened

Found in the simulator by the developer of routing, a Claude model, while tracing seeds 27333 and 27550 of the search.

**How it showed.** A flow stayed slow for two holds beside an idle direct tunnel.

**Cause.** A route may return to the next hop that it left only a second after its hold. A review in that second took the second-best path, and began a new hold.
Also, a change of the next hop that could not even begin, as when the map still showed a tunnel as shunned, waited 6 s as if it had been refused.

**Fix.** A review waits out that second if the old next hop is the best. A change that has not begun is tried again in 0.5 s.

**Tests.** `a_route_does_not_spend_its_move_just_before_the_best_path_reopens`, whose scenario broke Locality in 3 of 10 draws before. `traffic_returns_within_ten_seconds_of_the_end_of_a_heavy_loss` failed on its seed 178 for the second cause.

**Cost.** Such a review comes a few seconds later.
