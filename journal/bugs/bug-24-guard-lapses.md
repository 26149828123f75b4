# A guard lapsed after an hour

**Found by** the check of the host, gateways, exits and anycast at 0d14617, by a model that had not written the code.

**How it showed.** An hour after a client's restart, the traffic for a gateway's lost network left in the clear. An exit's client would have fallen back on its own uplink likewise.

**Cause.** Guards had a lifetime, and a new daemon did not know which prefixes were suspended.

**Fix.** Time lifts no guard. Past 200,000 the oldest go, with a warning. A node that returns is compared with what it last had, so what it has withdrawn meanwhile loses its guard.

A tester of the fix, a Claude model, then showed that a restart brought back a lifted guard from the saved list of a long dead node. Such a list now keeps only what is still guarded.

**Test.** `an_unreachable_prefix_lingers_and_is_then_guarded_for_good`, which replaces the test of the lapse, `a_restart_does_not_bring_back_a_lifted_guard_that_a_dead_node_once_shared` and `a_new_daemon_tells_what_was_withdrawn_meanwhile_from_what_is_suspended`. The cap has no test.

**Cost.** A retired node's prefixes stay refused until `neap forget`. Without `state_dir`, so does a prefix that was withdrawn while the daemon was down, as nothing says whose it was.

**Still open.** That last case: `a_prefix_that_is_withdrawn_while_a_daemon_without_state_is_down_loses_its_guard` is expected to fail.

No fix is safe unless the host stores each prefix's owners. Take two histories, in both of which the daemon starts with a guard for P and no state:

1. Only A announced P, and withdrew it meanwhile. The guard should go.
2. A and its standby B announced P. Meanwhile B died, and A withdrew P. The guard must stay, or B's traffic leaks.

The kernel, the configuration and every live node's record are the same in both, as a dead node's record reaches no new daemon. So any rule that lifts the guard in the first leaks in the second. That holds even if A's record names what it has withdrawn.

Storing the owners is what `state_dir` does, and the packaged configuration sets it. A file under `/run` would be a `state_dir` that nobody asked for.

**Tried: the owners in the kernel.** A prototype kept a route for each prefix and owner in a table that no rule looks in, wrote it every 5 s, and started from it. On real daemons it lifted the guard in the first history and kept it in the second. But it lifted it wrongly, so that traffic took the default route, when the standby had begun to announce a second before the kill.
Writing at each change should narrow that gap, and has not been tried. It also costs a route for each prefix, which blocks of hosts exist to avoid. It was not kept, as today's error only refuses traffic.

**Since then:** see [sealing an exit's traffic](../sealing-exits.md).
