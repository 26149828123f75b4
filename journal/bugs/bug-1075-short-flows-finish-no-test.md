# Bug 1075: short flows never returned to a mended path

**Found by** the independent check of the core, a Claude model, on real daemons. In 0.4.0 they stay slow too. Since the fix of bug 850 they could also stay on a way round that lost 35%.

**Cause.** A test of a dark path followed one flow, and ended with it. It needs two receipts, 2.8 s apart, so calls of 2 s and single queries finished none.

**Fix.** Once the flows that were seen to suffer have ended, a test follows every flow of the priority, and goes on from one to the next.

**Cost.** A route with very sparse traffic keeps one of the node's six turns to test until it has sent ten packets, or has been idle for a minute.

**Test.** `short_flows_return_to_a_mended_path_too` failed before.
