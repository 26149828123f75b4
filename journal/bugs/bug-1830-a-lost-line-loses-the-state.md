# Bug 1830: a file without `policy_keys` lost the whole state

**Found by** a Claude model's check of the operator's tools of 0.5.0, on real daemons.

**How it showed.** In a fleet whose inventory names no `state_dir`, a file from before the policy was put back on a node. It started, and answered a revoked node. The written steps for dropping the policy ended a confirmed drain, and after the next boot a guarded network's traffic left in the clear.

**Cause.** `state_dir` had its default only while the file had `policy_keys`. Without them the daemon looked nowhere, so it found no policy to compare the file with, and no state.

| option | against it |
|---|---|
| `neap fleet` writes the line | It does nothing for the files that exist, which are the ones that get put back |
| every node has the default | Several daemons on a host, or one without root, would begin to share or fail at one directory |
| the default also holds if that directory has this node's history or policy | Committed first, and it caused [bug 1862](bug-1862-an-upgrade-finds-a-dropped-policy.md) |
| **a node that stores a policy there leaves an empty file, and the default holds while that is there** | Chosen |

**Test.** `default_state::a_file_that_has_lost_its_policy_keys…` failed before, as the daemon started.

**Cost.** One more file. A node is protected only from its first run of this release with a policy.
