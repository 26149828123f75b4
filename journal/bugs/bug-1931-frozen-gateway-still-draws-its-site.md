# Bug 1931: a frozen or stopped BIRD gateway still draws its site for over 10 s

**Found by** a Claude model's check of the second fixes to ranges, gateways and metered lines, on real daemons. **It is not mended.** What follows is the finder's report.

**Rank 2.** This is what remains of 1820, and known-issues.md admits it. **0.5.0 has it too.**

A cut uplink now costs 4.5 to 4.9 s. But after SIGSTOP the site is dark until the run ends, 24.5 s later, in 2 runs of 2 and 1 of 1 on 0.5.0. The script has no watchdog, which would end the daemon after 20 s. After SIGTERM (`FAULT=stop`) it is dark for 7.4 to 11.1 s, and over 10 s in 1 run of 6. the control freezes the standby, and passes.

**Promise.** B3.

**Cause,** from reading. Only a running daemon hides its routes (`is_lost`, `crates/host/src/routes/mod.rs:640`). A frozen one keeps its carrier. A stopped one leaves them shown until the device has gone and BIRD has scanned.

**Test.** There is none yet.
