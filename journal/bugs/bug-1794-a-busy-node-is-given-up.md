# Bug 1794: a new fleet's first `neap apply` was refused, though the map heard every node

**Found by** a Claude model's check of 0.5.0 at full size.

**How it showed.** On busy hosts, the check ended as unknown in 9 tries of 11.

**Cause.** An errand was given up after two waits of 0.7 s. Each host on the way may be late by its grace, of up to 3 s, and keep its tunnels.

**Fix.** A request is repeated at doubling intervals for as long as its node has a route, within the asker's patience of 20 s. Routing already follows the grace of every node on the way, so the errand needs no estimate of its own. A node does not begin work again that it has yet to answer.

**Test.** `a_question_outlasts_the_stalls_of_the_hosts_on_its_way` and `a_request_that_comes_again_before_its_reply_is_not_worked_on_twice`. The core's test of a node that takes no errands demanded the old 2 s. It now demands the asker's patience to within 0.1 s, and exactly five tries.

**Cost.** A node that has a route and never answers holds a question up for 20 s, where it did for 1.5 s.
