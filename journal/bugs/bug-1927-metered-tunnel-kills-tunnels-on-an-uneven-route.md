# Bug 1927: one metered tunnel takes down the tunnels whose datagrams come in by another line than they leave by

**Found by** a Claude model's check of the second fixes to ranges, gateways and metered lines, on real daemons. **It is not mended.** What follows is the finder's report.

**Rank 1** (lasting loss, with no line failed), though it needs two wired lines. **A regression** from 67e41d6d or bd91e6b7: 0.5.0 passes.

A node has eth0 with the default route, eth1, and a mobile line to which a metered tunnel is bound. The Internet begins to deliver its address by eth1, as BGP may. The hosts can still ping each other. The wired tunnel goes down and is still down 25 s later, with `no answer` and no reason in the log. Traffic takes the metered tunnel, and 0 of 1,000 `never` packets arrive (`S=asym bash lines.sh NEAP`), against 1,000 on 0.5.0.

It failed 4 runs of 4. It passes with the control (no `metered`), and 2 of 2 on 0.5.0.

**Promise.** B3, and upgrading one node at a time. guide/rules.md now says that the tunnels "need a route there", but the changelog has no step for it, and nothing warns.

**Cause,** from reading. `crates/tunnel/src/locator.rs:179`, `device_for`, names the device by which the peer was heard as soon as any line is reserved. eth1 has no route to the peer, and nothing falls back on eth0, which is not reserved.

**Test.** There is none yet.

The fix that caused it stays, because a leak is worse than refused traffic.
