# A neighbour's restart sent a few packets over a drained tunnel

**Found by** a Claude model that looped the tests of real daemons. `a_drained_node_sends_nothing_over_a_drained_tunnel_when_its_neighbour_restarts` failed in 19 of about 210 runs, most with a dozen copies at once on five cores. It is what was left of bug 47.

**How it showed.** 1 to 42 packets took the drained tunnel, though another way came back a moment later. None was lost.

**Cause.** The drained tunnel was back first, and packets waited 500 ms for the old route. By the change logs of 80 runs, that came after about 80 ms, 220 ms, or, in a quarter of them, 466 to 586 ms. So load was hardly needed. Why it takes three such distinct times was not traced.

**Fix** (`node/returns.rs`). Packets wait 750 ms before they take a last resort. The test then passed 80 of 80 runs, and its twin for both directions 40 of 40.

**Test.** `packets_take_no_last_resort_while_the_old_way_may_still_be_on_its_way`.

**Cost.** If the old way is gone for good and only a last resort is left, packets wait 250 ms longer. After a restart of over about 2.2 s, the oldest of them then run out of their 3 s.

**Wrong guess.** That a suspect tunnel was evaded, as two last resorts are within twice one.
