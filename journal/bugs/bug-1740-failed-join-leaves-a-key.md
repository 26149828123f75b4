# Bug 1740: copies of an image shared the key of a failed join

**Found by** a Claude model's check of the pools and the policy of 0.5.0.

**How it showed.** The servers evicted each other without end.

**Cause.** The key was kept so that a repeated join got the same seat.

**Fix.** Each try has a new key, and first gives up the seat of the last. Binding the key to the name and the machine's id was rejected, as images often share both.

**Test.** `a_join_can_be_repeated_whatever_the_last_has_left_and_a_leave_that_is_not_stored_fails`.

**Cost.** A repeated join waits 3 s for a silent gateway.
