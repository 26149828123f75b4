# Bug 69: the spare port took 14 s to find, and a restart forgot it

**Found by.** The check of tunnels and forwarding at 0d14617, by a model that had not written the code.

**How it showed.** A restart of a node whose tunnel was on the spare port lost 14 s of its traffic.

**Cause.** The spare was tried only after twelve calls and then at the slow pace, and the state file did not name it.

**Fix.** It is tried once the link has been down for 3 s. The state file has a `spare` flag, and the next daemon calls from a spare at once.

Three things failed on the way. A count of tries was too slow where the peer's calls put ours off. The trial of `listen_port` passed as soon as the peer was heard, which shows one direction; it now needs the link to come up. And after a restart the trial ran all the same, because the stored path had no local address to compare.

**Tests.** `the_spare_port_is_found_in_time_and_kept_through_changes_of_keys` in `secure/tests/holding.rs`, in virtual time, and `a_tunnel_on_the_spare_port_is_back_there_at_once_after_a_restart` in `tests/network/paths.rs`. Both failed before.

**Cost.** A spare port is opened after shorter outages. The one restart from 0d14617, which stored no flag, takes about 5 s.
