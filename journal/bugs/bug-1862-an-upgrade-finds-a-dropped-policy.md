# Bug 1862: an upgrade found the state of a policy that had been dropped

**Found by** a Claude model's check of the fixes to pools and the state, on real daemons. The first fix of [bug 1830](bug-1830-a-lost-line-loses-the-state.md) caused it, and no release has it.

**How it showed.** A fleet had dropped its policy under 0.5.0. After the upgrade one node came up with a drain that had long been undone, and another refused to start, as its file lacked a network of the old policy.

**Cause.** 0.5.0 left the default directory behind at the drop, and the fix took any state in it for a sign that it was in use. I had written that down as a cost, and had not seen that it could keep a node from starting.

**Fix.** The sign is a file that 0.5.0 never wrote.

**Test.** `default_state::a_node_that_dropped_its_policy_under_the_last_release…`, and the finder's script, which runs the real 0.5.0.
