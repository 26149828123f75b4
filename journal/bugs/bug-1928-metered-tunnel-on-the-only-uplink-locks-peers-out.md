# Bug 1928: a metered tunnel that is bound to a hub's only uplink locks other peers out

**Found by** a Claude model's check of the second fixes to ranges, gateways and metered lines, on real daemons. **It is not mended.** What follows is the finder's report.

**Rank 1** (lasting lock-out), other shapes of 1846 and 1851. **A regression:** 0.5.0 passes both.

A hub has one uplink, eth0. Its tunnel to node 3 is metered, as that end pays, and is bound to eth0.

1. **A peer moves (the default).** A laptop with a tunnel without `bind` starts on the hub's LAN, and then moves to the Internet. 0 of 40 pings are answered 20 s later. Restarting the hub does not help. `neap peers` says `no answer`, and the hub's log has no "stays down" line.
2. **`SHAPE=bound`.** As in 1846, the hub's public address is on its LAN and the tunnel to node 2 is bound to it. That tunnel is down once the policy is in force. The log advises binding it to the device.

Each failed 2 runs of 2, and passes with the control (no `metered`).

**Promise.** B3, S5 ("moved peers are followed"), and upgrading one node at a time. guide/rules.md lists both conditions, but the changelog has no step for them.

**Cause,** from reading. `crates/tunnel/src/lines.rs:65`, `forbids`. A LAN counts as another line, though it has no route to the Internet. `has_own_line` is stored and never cleared, and an address on the LAN counts as belonging to that line.

**Test.** There is none yet.

The fix that caused it stays, because a leak is worse than refused traffic.
