# Bug 148: a retired node took its old address back at every restart

**Found** by a second tester of the operator's tools, a Claude model that had not written the code, on real daemons. The fix of bug 26 had caused it.

**How it showed.** A retired node's address had long been behind another node. Each restart of a third then lost that address's traffic for 3 s.

**Cause.** A new daemon gave every stored node its claims for at least 4 s, even one whose ten minutes had run out.

**Fix.** That least time is only for a node that was reachable when the last daemon stopped.

**Test.** `a_node_whose_claims_have_ended_does_not_get_them_back_at_a_restart`. Its first form passed before the fix, so it was no test. It now reads `neap routes`, and failed before.

**Cost.** None.
