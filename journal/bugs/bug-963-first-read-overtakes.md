# Bug 963: packets overtook those that had waited through a restart

**Found by** another developer, a Claude model, who ran the tests of real daemons. It was never released.

**How it showed.** `a_restart_that_takes_over_two_seconds_loses_nothing_and_keeps_the_order` failed 4 to 6 times of 8.

**Cause.** Since the host's packets are dated from when they came, the first read after a restart could be dated before the last inherited ones. Waiting packets leave in the order of their dates.

**Fix.** Taking over counts as a read of the device.

**Tests.** The same test, which then passed 8 times of 8.

**Cost.** None.
