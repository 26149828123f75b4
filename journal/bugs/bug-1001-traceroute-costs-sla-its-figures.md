# Bug 1001: a `traceroute` turned the figures of `neap sla` into ranges

**Found by** the tester of the fixes to `neap sla`, a Claude model that had not written them. It was never released.

**How it showed.** Three traceroutes beside a flow without loss made its loss `null`.

**Cause.** Since packets with a low TTL are counted, each that did not arrive was of unknown fate.

**Fix.** The ingress reads the relay's "time exceeded" as it delivers it, and leaves that packet out. It does so only for pings, and for packets beside others with another TTL, as a flow whose TTL is too low for its path has really lost them. Comparing the TTL with the path's length would need no answer, but is wrong while routes change.

**Left.** A probe whose answer is lost or never sent stays unknown.

**Tests.** `node/tests/node/sla/probes.rs`, whose first failed before.

**Cost.** The egress looks at each packet's protocol once more.
