# 202. A quick restart could still drop a detour to the node

Fixed. A gap in the fix of bug 48. Found by the Claude model that was fixing restarts, when `a_restart_loses_nothing_of_flows_that_need_a_detour` failed now and then on loaded cores.

**How it showed.** The detour was given up just after the node was back, and its flows lost about 1,000 packets.

**Cause.** A report that a detour's last tunnel is down was excused only while the destination's record said drained. The new daemon's record could arrive by the direct tunnel before the relay's report.

**Fix.** The excuse lasts for a second after such a record is replaced.

**Cost.** If the last tunnel of a detour really fails within a second of its destination's undrain, the detour lasts a second longer.

**Test.** `a_detour_is_kept_though_its_relay_reports_a_restart_only_when_that_is_over`, which failed in three runs of three before.

**The old test had a second cause of failure.** Three seconds after its first restart, the new daemon measures the direct tunnel, which overflows a queue of 20 ms and sometimes costs the streams one to three packets.
The second restart began just then. In the run that was traced, the packet was sent 0.6 s before the daemon went, while the tunnel's queue was dropping. The test now waits until that queue has dropped nothing for 3 s, with the same load and limits.
It failed 5 runs of 20 before, and none of 15 after. That a measurement can cost packets on so short a queue is not mended.

In virtual time that happens on 2 to 6 of 120 seeds. Making each train wait until the last one's queue had gone did not help: 4 of 120.
