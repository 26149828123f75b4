# Bug 68: a tunnel on the spare port failed at each change of keys

**Found by.** The check of tunnels and forwarding at 0d14617, by a model that had not written the code.

**How it showed.** Every minute the tunnel went back to the dead port, and lost half a second of traffic.

**Cause.** Every answer on a spare socket was taken for a new discovery, and began the trial of `listen_port` again.

**Fix.** No handshake moves the path of a link that is up. The spare socket also counts as used during that trial.

**Tests.** `the_spare_port_is_found_in_time_and_kept_through_changes_of_keys` in `secure/tests/holding.rs`, in virtual time. Before the fixes it failed at its first step, which is bug 69; the case's script shows this one alone.

**Cost.** A tunnel no longer returns to a `listen_port` that has healed until its peer is next lost for 5 s. I found no trial that loses nothing.
