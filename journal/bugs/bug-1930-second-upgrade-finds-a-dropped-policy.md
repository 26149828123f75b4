# Bug 1930: after going back to 0.5.0, the next upgrade brings back a dropped policy's state

**Found by** a Claude model's check of the second fixes to ranges, gateways and metered lines, on real daemons. **It is not mended.** What follows is the finder's report.

**Rank 3** (it needs a rollback), another shape of 1862. **0.5.0 passes.**

A fleet runs the new build with a policy, goes back to 0.5.0, drops its policy there, and is upgraded again. One node does not start ("without policy_keys, this node would lose the networks of its policy"). Another starts drained, though `neap undrain` had confirmed the end of that drain.

It failed 3 runs of 3. It passes with the control (never a policy). Set `OLD` to the daemon of 0.5.0.

**Promise.** F10, and the changelog's "Upgrade one node at a time". It has no step for this.

**Cause,** from reading. `crates/config/src/parse.rs:270` trusts `used-by-ID`, which 0.5.0 neither reads nor removes. A step for going back that deletes the file may be enough.

**Test.** There is none yet.
