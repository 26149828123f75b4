# Bug 986: a mended gateway stayed shunned while the other failed

Found by a new tester of the core, a Claude model, on real daemons. The fix of bug 906 caused it, and no release had it.

**How it showed.** The path to the near gateway was dark for 10 s. Later the far one began to lose 70%, or was drained. The traffic stayed there for 44 s or more.

**Cause.** For two minutes the old verdict was priced as a path that is surely dark. So the gateway that really failed was no worse, and the hold applied.

**Fix.** A verdict is sure for only 10 s. It then costs three last resorts, which is behind any sound node, but ahead of one that has failed or is drained. If such a try is in vain, the verdict is sure for a minute, and then for twice as long.

**Cost.** If the first gateway is still dark, that try loses the traffic for some seconds.

**Test.** `a_gateway_that_was_dark_is_tried_again_when_the_other_fails_or_is_drained` failed before.
