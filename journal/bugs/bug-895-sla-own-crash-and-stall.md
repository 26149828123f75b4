# `neap sla` gave no loss after the node's own crash, and a short gap after its stall

**Found by** the independent check `operator` of 0c5338a0, by a model that had not written the code.

**How it showed.** A daemon that was dead for 2 s lost 6.7%, told as 0.000%. A stall of 1.5 s made a gap of 1,529 ms, told as 24.

**Cause.** A figure was right unless one of a list of troubles was seen, and the list lacked the sender's own. Packets that awaited a report when the daemon ended were in no count.

**Fix.** Each reason now says what it may hide, in a match that the compiler checks (`Reason::missing`). Only a handover proves that a start has missed nothing. Unreported packets are saved as unknown. A minute with uncounted packets is taken to have lost as many as the row's busiest, so one crash leaves a month's loss given. The rest is a range, or is starred. The stall now reads as 49-1530 ms.

An estimate of the unseen packets from the last rate would give an upper bound for the loss, but no proof, and was not built. The first version doubted the rest of the minute after an idle daemon's stop, which changed an answer from stored files of 0.4.0.

**Test.** `a_crash_of_the_sender_…`, `a_stall_of_the_sender_…` and `loss_that_is_unreported_…` in `node/tests/node/sla/unseen.rs`. Each failed before.

**Cost.** `loss` and `longest_gap_ms` are null more often. A stored frame has one more list behind its record, and the handover two more fields.
