# Bug 1123: a leftover file brought a dropped policy back

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**How it showed.** A fleet dropped its policy, and later took one up again at version 1. A node restarted, adopted the old `fleet.policy` in its `state_dir`, and spread it. A newer LAN was withdrawn, and its traffic left by the default route.

**Cause.** Dropping set only `policy-ID` aside, while a start also adopts `fleet.policy` and the files of former ids.

**Fix.** All of them are set aside, the node's own last.

**Test.** `no_file_of_a_dropped_policy_comes_back_when_another_is_taken_up`, which failed before. The tester's script passes.

**Cost.** None is known.

**Left.** The tester of this fix, a Claude model, showed that the files stay if the node's own is gone before the drop: after a drop under 0.4.0, or if the operator has deleted it as the daemon's refusal advised. That advice now names them all. Setting them aside at every start without `policy_keys` would cure it, but would also take away a file that was put there ahead of the node's new configuration. It was not tried. `nor_does_one_if_the_nodes_own_was_gone_before_the_drop` is expected to fail.
