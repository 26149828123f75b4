# Bug 1783: senders all returned to the downlink that they share (open)

**Found by** a Claude model's check of the core of 0.5.0, on real daemons.

**How it showed.** Three senders shared a shaped downlink. Their holds ended together, all moved back, and 30% was lost.

**Cause.** Each owner grants the same room, and nothing staggers them.

**Fix.** None yet. [A proof of room](../proving-room.md) ended the common return in one run of three networks. In one of them the senders shed too little at the start, and lost 6% for a hold. Making the receiver the owner of its downlink was not tried.

**Test.** `shapers::senders_that_share_a_downlink_do_not_all_return_to_it` is expected to fail.
