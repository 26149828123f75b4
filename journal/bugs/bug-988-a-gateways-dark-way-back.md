# Bug 988: a sender keeps a gateway whose answers never arrive

Found by a new tester of the core, a Claude model, on real daemons. 0.4.0 does the same.

**How it showed.** The only path from the near gateway dropped its packets to one sender, and passed others. That sender kept the gateway. In a second case four paths to a gateway shared one dark tunnel, and the other gateway was taken after 19 s.

**Cause, from reading.** Only the gateway gets the verdict on the way back, and it does not tell the sender. In the second case each path is tried in turn.

**Fix.** An ingress that has no way out tells its egress, and both then prefer other gateways. After an escape the polls stay frequent. If two of them show that nothing arrives by a way out that could not avoid every suspect, that counts as having none, while the search for a path goes on. The verdict is now lifted by a way out that delivers, and no longer by one that merely exists.

**What failed.** At first any dark way out counted. A new tester of the core, a Claude model, showed on real daemons that a sound third path was then never tried (`a_gateway_is_kept_if_a_third_path_avoids_two_dark_ones`).

**Dropped on paper.** Waiting for a second whole verdict takes up to 10.4 s. Changing gateways at the first would end translated connections where another path would have done.

**Cost.** A new notice, which a relay of 0.4.0 drops, and about two more polls after each escape.

**Tests.** `a_sender_leaves_a_gateway_whose_only_path_back_drops_just_its_answers` and `a_sender_leaves_in_time_a_gateway_whose_many_paths_end_in_one_dark_tunnel` failed before.
