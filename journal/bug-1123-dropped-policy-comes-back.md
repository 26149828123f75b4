# Bug 1123: a leftover file brought a dropped policy back

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**How it showed.** A fleet dropped its policy, and later took one up again at version 1. A node restarted, adopted the old `fleet.policy` in its `state_dir`, and spread it. A newer LAN was withdrawn, and its traffic left by the default route.

**Cause.** Dropping set only `policy-ID` aside, while a start also adopts `fleet.policy` and the files of former ids.

**Fix.** All of them are set aside, the node's own last.

**Test.** `no_file_of_a_dropped_policy_comes_back_when_another_is_taken_up`, which failed before. The tester's script passes.

**Cost.** None is known. What a drop under 0.4.0 has left must be deleted by hand, as it looks like a file that was put there on purpose.
