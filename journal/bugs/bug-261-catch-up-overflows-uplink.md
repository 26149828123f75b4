# Bug 261: catching up after a restart overflowed a shared uplink (partly fixed)

**Found** by the tester of the record against the promises, a Claude model that had not written the code, on real daemons. It is a gap in the fix of bug 177.

**How it showed.** Three tunnels filled 70% of one uplink. After a restart of 2 s, 415 to 587 packets were lost, most of them to the daemon's own pace.

**Cause.** The uplink had never been full, so each tunnel reported all of it as room, and each line sped up to 1.45 times. The next report came 1.5 s later.

**Fix** (`node/catching_up.rs`). When one more of the node's tunnels gets a pace, all lines go back to 5% at once, and ask again.

| case, one run each | lost before | lost after |
|---|---|---|
| three tunnels, 70% full | 415 to 587 | 0 |
| one tunnel, 80% full, behind a bucket of 0.4 s | 286 | 0 |
| three tunnels, 80% full | some hundred | 56, in the uplink's own queue |

**What is left.** A queue can overflow before the pace begins, and a line knows nothing of a pace further on. Counting all of a node's load against each tunnel would prevent the first. It was not built: a node with several busy lines of their own would then take 40 s to make up 2 s.

**Tests.** `a_line_that_is_slowed_down_stays_so_until_a_report_can_show_why`. Only the tester's script shows that a pace sets it off. `lines_whose_tunnels_share_an_uplink_unknown_do_not_overflow_it` is expected to fail.

**Cost.** The delay fades more slowly on a node whose tunnels get a pace for other reasons meanwhile.

A nearly full tunnel of the node's own is mended as [bug 818](bug-818-catching-up-overfills-a-pace.md).
