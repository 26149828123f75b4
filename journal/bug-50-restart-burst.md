# 50. What waited for a restart leaves in one burst

Not reached. Found by the check of a record of clients' packets under faults at 0d14617, by a model that had not written the code.

**How it shows.** A tunnel that is 60% full loses 35 to 147 packets each way at every restart.

**Cause.** `forward/waiting.rs` releases everything in one batch, and a link has no pace in a new epoch.

**Next to try.** Release at a little over the rate at which the packets came, with later packets for the same node behind them. A pace on the link alone would not do, as its queue drops what stands for so long.

**Test.** `what_has_waited_for_a_restart_overflows_no_tunnel`, which is expected to fail.
