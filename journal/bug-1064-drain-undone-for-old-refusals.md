# Bug 1064: a gateway's drain undid itself for packets that were refused all along

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. The fix of bug 925 caused it.

**How it showed.** Both gateways refused the same 5%. Only `--force` drained either.

**Cause.** The loss to the heir was compared with the earlier loss to the heir, which had had no traffic.

**Fix.** It is compared with that class's earlier loss between any ends that the traffic may have had.

**Test.** `a_gateways_drain_is_not_undone_for_what_both_gateways_refuse`, which failed before.

**Cost.** A sender lists 100 lossy classes, where it listed 200.
