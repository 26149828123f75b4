# Each restart of a gateway whose LAN was down refused its traffic to the standby

**Found by** a tester of the host, a Claude model that had not written the code.

**How it showed.** 2 s of it were lost, with errors.

**Cause.** The new daemon first announced all of its configuration to itself. The lost network then seemed just withdrawn, and such a prefix is refused for 2 s.

**Fix.** It starts from what the host can announce.

**Test.** `a_restart_of_a_gateway_whose_lan_is_down_refuses_nothing_that_goes_to_its_standby`, which failed before.

**Cost.** None.
