# Bug 1834: an existing fleet cannot take up a policy as written, and goes dark if it restarts as told

**Found by** a Claude model's check of the operator's tools of 0.5.0, on real daemons. **It is not mended.** What follows is the finder's report.

Rank 2. **How it showed.** The inventory names no `state_dir`. The three commands at the top of guide/policy.md are followed. Each `neap reload` fails with "state_dir cannot change while the daemon runs", though nobody has touched that key. The error and the column `NEEDS` say to restart. A restarted node has no policy and only relays, so its own traffic is lost until `neap apply`: 673 and 686 of about 1,230 datagrams, with gaps of 6.7 and 6.9 s, when the policy came 5 s after the last restart.

**How often.** 3 runs of 3. With the control, which has `state_dir` in the inventory, the reloads work and nothing is lost.

**Promises.** O12 and guide/policy.md ("copy each NAME.toml to its node, and reload").

**Cause.** `policy_keys` brings the default `state_dir` (`crates/config/src/parse.rs:264`), and `changes.rs:72` refuses that change. The bridge in `settings.rs:48` serves only a reload.

**Test.** `default_state::a_fleet_takes_up_a_policy_by_a_reload` is expected to fail. A fix must give a running daemon's state and history a directory.
