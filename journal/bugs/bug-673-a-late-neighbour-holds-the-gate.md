# Bug 673: a late neighbour kept a restarted node from relaying

**Found by** the model that wrote [the gate's rule for late hosts](../a-late-hosts-gate.md), which mended only the node's own stalls. The rest had no test.

**How it showed.** We tried six kinds of late neighbour behind six kinds of tunnel, in the simulator. Over a sound tunnel the gate always opened within 6 s. Behind a tunnel that passes hellos and drops tables, one late neighbour held it for up to 12 s, and four for 40 s.

**Cause.** A neighbour that asked for grace got the whole minute, whatever held its table up.

**Fix.** A first table now goes before all routine messages. So a neighbour that has sent eight hellos without any new segment has had the time, and its tunnel is to blame. It then gets the ordinary 6 s.

**Not built.** Adding up the gaps between a neighbour's packets, as the node does with its own stalls, would take a lossy tunnel for a late host.

**Left.** Where a host stands still for most of the time, the gate still waits for up to a minute. Both promises cannot hold there, and Safe restart ranks higher. `a_node_that_stands_still_for_half_the_time_relays_within_ten_seconds_of_its_restart` shows it, and is expected to fail.

**Cost.** None was measured. No restart on the collapsed machine of `a_node_that_restarts_on_a_collapsed_machine_relays_nothing_before_it_has_the_tables` relays early.

**Test.** `late_neighbours_behind_bad_tunnels_do_not_keep_a_restarted_node_from_relaying`, in `crates/sim/tests/sim/hosts.rs`.
