# Bug 143: with several addresses for a peer, the spare port took 10 to 14 s

**Found by** a tester of earlier fixes, a Claude model that had not written the code. It is the rest of bug 69.

**How it showed.** `listen_port` stopped working towards a peer whose name had four addresses, and traffic was dark for 14 s.

**Cause.** Tries go round all paths, and those from the spare port came last.

**Fix.** The first try that may use a spare port does, and so does the third after it.

**Test.** `the_spare_port_is_found_in_time_however_many_addresses_the_peer_has`, in virtual time.

**Cost.** Two tries of other paths are skipped in the first round. More tunnels come back by the spare port after an outage of 3 to 6 s, and then return to `listen_port` as before.
