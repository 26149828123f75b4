# Bug 1005: anycast connections were reset after their path had mended

**Found by** the independent check of the core, a Claude model, on real daemons. It came with the fix of [bug 906](bug-906-dark-path-keeps-its-gateway.md), and was never released.

**How it showed.** A sole path was dark for 4 s. Five seconds after it had mended, a TCP connection was moved to another node, and reset.

**Cause.** The verdict on a gateway was sure for 10 s, whatever arrived meanwhile. We had ruled out lifting it by receipts, as other traffic to that node could then draw the dark traffic back again and again.

**Fix.** Polls stay frequent after a verdict. When the streams that were dark arrive again, it is lifted at both ends. If the path is then found dark once more, the next recovery only keeps running connections where they are.

**Cost.** Traffic may return once in vain.

**Tests.** `an_anycast_connection_outlasts_a_brief_darkness` and `a_gateway_is_used_again_after_the_hold_if_the_traffic_that_was_dark_arrives`.
