# An unseen default gateway passes for a network's router

**Found by** reading, by the model that wrote [the seal](seal.md).

**How it showed.** With no daemon running, the guard routes flushed, the network's route lost and a new default gateway on its interface, its packets go there.

**Cause.** The seal allows any unknown next hop there, for redirects and changed routers.

**Fix.** None. On paper, both give the same packet, and IPv4 lets the last hook ask nothing of routing.

**Test.** `nor_does_it_take_one_that_no_daemon_has_seen` is expected to fail.
