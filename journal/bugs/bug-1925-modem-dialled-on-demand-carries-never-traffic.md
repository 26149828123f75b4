# Bug 1925: a modem that dials on demand carries `never` traffic

**Found by** a Claude model's check of the second fixes to ranges, gateways and metered lines, on real daemons. **It is not mended.** What follows is the finder's report.

**Rank 1** (leak after one ordinary fault), another shape of 1850. **0.5.0 has it too.**

A branch has a tunnel without `bind` to one hub, and a metered tunnel to another that is bound to `wwan0`. The modem dials only when the wired line fails, so its device appears then. The wired tunnel comes up over it, and 1,000 of 1,000 backups cross the mobile line (1.18 MB). No daemon restarts, and `neap peers` shows a plain `up`.

It failed 4 runs of 4, and 2 of 2 on 0.5.0. With the control (the device exists from the start) nothing crosses.

**Promise.** RU1. guide/rules.md says that a tunnel keeps off the paid line if "it has been up on another line", which this one has. known-issues.md admits only a daemon that starts during the outage.

**Cause,** from reading. `crates/tunnel/src/locator.rs:188` sets `has_own_line` only while the tunnel is up and `is_beside_reserved` holds. That needs a reserved line (`lines.rs:54`), and a device that does not exist reserves none. So the wired line is never noted.

**Test.** There is none yet.
