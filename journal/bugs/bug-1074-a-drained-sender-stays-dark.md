# Bug 1074: a drained sender stayed on a path that dropped 80%

**Found by** the independent check of the core, a Claude model, on real daemons. It is in 0.4.0 too.

**Cause.** A tunnel with any penalty was taken to lose up to half by itself, so only the loss of nearly everything counted. A drain puts a penalty on every tunnel of the sender.

**Fix.** Only a shunned tunnel counts so, or one whose cost holds the price of heavy loss. It costs nothing.

**Test.** `a_drained_sender_leaves_a_path_that_drops_most_of_its_packets` failed before.
