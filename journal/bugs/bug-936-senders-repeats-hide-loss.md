# Bug 936: a sender's own repeats hide loss from `neap sla`

**Found by** the check of the fixes to the answers, by a Claude model that had not written them, on real daemons. 0.4.0 has it too.

**How it showed.** The tunnel of [901](bug-901-repeats-hide-loss.md) lost 10% and repeated 25%. Another flow of the class sent some datagrams twice, and the loss read as 0.000%.

**Cause, from reading.** One pair of like packets clears `are_distinct` for the whole block, and the far end then counts every repeat.

**Fix.** That of 901 replaces the flag. Sending the count of the sender's own repeats would have been less work, but cannot tell which of them arrived.

**Test.** `repeats_hide_no_loss_beside_a_sender_that_repeats_its_own`, which failed before.

**Cost.** See 901.
