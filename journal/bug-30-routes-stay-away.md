# Routes that went unnoticed stayed away for up to a minute

**Found by** the check of the host, gateways and exits at 0d14617, by a model that had not written the code. The bounce was found by the check of public reports.

**How it showed.** Routes that were flushed during a backlog, or lost in a quick bounce of the device, came back only with the minute's audit.

**Cause.** The daemon does not listen during a backlog, and audited nothing afterwards. It compared the device's state only before and after a batch of notices.

**Fix.** It audits when it listens again, and after any notice that the device is down.

**Test.** `routes_come_back_after_a_flush_during_a_backlog`, and `routes_come_back_after_a_bounce_of_the_device_that_the_daemon_hears_of_at_one_go`, on real daemons. They fail on 0d14617.

**Cost.** One dump of our routes after each backlog. A route that is flushed during one is away until it ends, which may be 3 s for gathering alone.
