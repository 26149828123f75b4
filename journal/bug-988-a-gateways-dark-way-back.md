# Bug 988: a sender keeps a gateway whose answers never arrive (open)

Found by a new tester of the core, a Claude model, on real daemons. 0.4.0 does the same.

**How it showed.** The only path from the near gateway dropped its packets to one sender, and passed others. That sender kept the gateway. In a second case four paths to a gateway shared one dark tunnel, and the other gateway was taken after 19 s.

**Cause, from reading.** Only the gateway gets the verdict on the way back, and it does not tell the sender. In the second case each path is tried in turn.

**Not reached.**

**Test, expected to fail.** `a_sender_leaves_a_gateway_whose_only_path_back_drops_just_its_answers` has the first case.
