# `neap sla` gave 100% for 5% where the far end does not report

**Found by** the independent check `record` of 0c5338a0, by a model that had not written the code.

**How it showed.** Only the packets without a route had a known fate, and the loss was of those.

**Cause.** Unknown packets cast doubt only for some reasons.

**Fix.** They always do, and the table gives the range. The guess that a silent far end is an old one is gone, since a crowded relay may drop polls too.

**Test.** `a_far_end_that_does_not_report_has_no_loss_beside_a_short_cut` in `node/tests/node/sla/unseen.rs`, which failed before.

**Cost.** A far end of 0.3.0 gives `no_report` and not `old_version`.
