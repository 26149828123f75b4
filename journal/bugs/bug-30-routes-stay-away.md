# Routes that went unnoticed stayed away for up to a minute

**Found by** the check of the host, gateways and exits at 0d14617, by a model that had not written the code. The bounce was found by the check of public reports.

**How it showed.** Routes that were flushed during a backlog, or lost in a quick bounce of the device, came back only with the minute's audit.

**Cause.** The daemon does not listen during a backlog, and audited nothing afterwards. It compared the device's state only before and after a batch of notices.

**Fix.** It audits when it listens again, and after any notice that the device is down. That still left a route away until the backlog ended, for 3 s in a test. So while it does not listen, it now reads its routes every 0.75 s and puts back those that are missing. With a look each second that took 1.05 s, and the manual was weakened to "about a second". It has its former words again.
A route that an audit had found missing also waited for a backlog that began just then, for up to 3.4 s, so an audit now puts such routes back itself. A first version did that in a read of its own before the audit, which left a moment between the two. The test of the backlog has that order too.

**Test.** `routes_come_back_after_a_flush_during_a_backlog`, and `routes_come_back_after_a_bounce_of_the_device_that_the_daemon_hears_of_at_one_go`, on real daemons. They fail on 0d14617. `a_route_that_is_flushed_does_not_wait_for_a_backlog_to_end` failed before the second fix. Its first version passed without it, as one node cannot announce fast enough to keep a backlog going.

**Cost.** Dumps of our routes every 0.75 s during a backlog, and one after it.
