# Bug 133: the change log missed the undrain of a tunnel that had been down since the start

**Found by** a tester of earlier fixes, a Claude model that had not written the code. 0d14617 has it too.

**How it showed.** The log's last word on a tunnel that was up and undrained was `drain 2`.

**Cause.** A line names the neighbour's id, which a daemon learns only when the tunnel comes up. A missed `drain` was made up for then, but not a missed `undrain`.

**Fix.** The state notes that the line is owed, so it outlasts further restarts, and it follows the tunnel's `up`.

**Test.** `the_change_log_gets_the_undrain_of_a_tunnel_that_has_been_down_since_the_start`, which failed before.

**Cost.** One more field in the state, which is there only while a line is owed. That line has the time of the `up`.
