# A guard lapsed after an hour

**Found by** the check of the host, gateways, exits and anycast at 0d14617, by a model that had not written the code.

**How it showed.** An hour after a client's restart, the traffic for a gateway's lost network left in the clear. An exit's client would have fallen back on its own uplink likewise.

**Cause.** Guards had a lifetime, and a new daemon did not know which prefixes were suspended.

**Fix.** Time lifts no guard. Past 200,000 the oldest go, with a warning. A node that returns is compared with what it last had, so what it has withdrawn meanwhile loses its guard.

A tester of the fix, a Claude model, then showed that a restart brought back a lifted guard from the saved list of a long dead node. Such a list now keeps only what is still guarded.

**Test.** `an_unreachable_prefix_lingers_and_is_then_guarded_for_good`, which replaces the test of the lapse, `a_restart_does_not_bring_back_a_lifted_guard_that_a_dead_node_once_shared` and `a_new_daemon_tells_what_was_withdrawn_meanwhile_from_what_is_suspended`. The cap has no test.

**Cost.** A retired node's prefixes stay refused until `neap forget`. Without `state_dir`, so does a prefix that was withdrawn while the daemon was down, as nothing says whose it was.

**Still open.** That last case: `a_prefix_that_is_withdrawn_while_a_daemon_without_state_is_down_loses_its_guard` is expected to fail. Without its owner, a withdrawn prefix looks like a dead node's, whose guard must stay. The owner could be kept in the guard's metric, but a block of hosts has sixteen, and each change of gateway would rewrite routes. That was not tried.
