# Bug 1127: `neap sla` proved no loss while the sender's seal dropped half the packets

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0.4.0 gave that figure too.

**How it showed.** An operator's rule led a LAN's traffic to a default route for 30 s, and the seal rightly stopped it. The minute read as complete, with a loss of 0 and a gap of 1 ms.

**Cause.** The daemon never sees those packets, and [only `neap status` read their count](bug-1125-history-misses-seal-drops.md).

**Fix.** A minute in which that count rises is lacking as `refused`, for all sites.

**Test.** `packets_that_the_senders_seal_stops_give_no_figure_that_is_too_low`, which failed before. The tester's script passes.

**Cost.** The count has no destination, so any program that keeps running into the seal makes every site's loss a range. The count is read every 5 s, so a stop in a minute's last seconds can mark only the next.
