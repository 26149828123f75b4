# 43. A waiting drain overwrote an undrain, and its undoing ended earlier drains

Fixed. Found by the check of the operator's tools and stored files at 0d14617, by a model that had not written the code.

**How it showed.** `neap undrain` printed "undrained", and 30 ms later the node was drained again. Later in the command, `neap drain` confirmed a drain that had been undone. A drain by a neighbour's name that undid itself also undrained a tunnel that had been drained before.

**Cause.** The command read the count of packets by sending `drain` again every 50 ms, and undid itself by sending `undrain` for the name.

**Fix.** It reads `status` or `peers`, and fails as soon as the drain is gone. The daemon gives each drain a ticket, and notes which tickets want the node or a tunnel drained. An undrain with a ticket takes that one back, and the drain ends only if no other is left.

**Set aside.** A new request that only reads. The new command must still drive a running daemon of the last release, as in an upgrade.

**Cost.** The time of the last packet is known to 0.1 s, where it was 0.05.

**Tests.** `a_drain_that_waits_does_not_overwrite_an_undrain`, `a_drain_fails_if_it_is_undone_while_it_watches` and `a_drain_that_undoes_itself_leaves_an_earlier_drain_in_force`, in `operate/draining.rs`. All failed before.

**The fix under test.** A new tester, a Claude model that had not written the fix, found that two overlapping drains both failed and left the harmful drain in force: in the first version the second request wiped the first's ticket. `two_drains_that_both_find_harm_leave_the_node_undrained` failed on that version. Its 2,440 random drains and undrains, among 340 restarts and kills on a slow or full disk, gave no wrong state in 22,237 reads.
