# Bug 201: a drain missed the harm of a tunnel that its traffic had left again

**Found by** a whole run of `./check`, in which `two_drains_that_both_find_harm_leave_the_node_undrained` failed. A Claude model traced it in that run's logs.

**How it showed.** The policed tunnel was called lossy 4 s after the drain, and the traffic went back through the drained node. The second command found no harm, failed some 15 s later, and left its drain in force.

**Cause.** The watch blames a losing tunnel only if its senders are the ones that the drain moved. A tunnel that has been left has no senders.

**Fix.** While traffic passes what is drained, a losing tunnel that has lost nine tenths of its load counts too. If the drain was in force already, its load before the first look counts.

**Test.** `a_drain_finds_the_harm_of_a_tunnel_that_the_traffic_has_left_before_it_looks` shows that the old rule finds nothing there, and the new one does. Its first two versions waited for loss to drive the traffic back, which happens only in some runs. The old test is unchanged.

**Cost.** An unrelated lossy tunnel that falls idle can be named, but only while traffic still passes. A command that never saw the tunnel loaded still fails with "traffic still passes", and leaves the drain in force.
