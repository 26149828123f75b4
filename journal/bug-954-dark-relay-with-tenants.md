# A dark path is not left if its relay has tenants that the other path lacks

**Found by** the check of [bug 917's fix](bug-917-path-check-leads-round-tenants.md), by a Claude model that had not written the code. That fix causes it.

**How it showed.** A flow in no tenant lost 495 of 495 packets beside a sound path. 0.4.0 moves it.

**Cause.** The ingress cannot tell a relay's refusals from a fault, so it takes all loss there for refusals.

**Fix.** None was built. The relay would have to say that it refuses nothing, which takes a new message or a flag in its record. A flag that came late would let forbidden packets through. The fix of 917 stays: that leak needed no fault, while this needs a dark path during a roll-out of tenants.

**Test.** `a_flow_in_no_tenant_leaves_a_dark_path_whose_relay_has_tenants`, expected to fail.
