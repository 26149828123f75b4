# After a quiet minute, a minor route's loss withdrew a working exit

**Found by** the tester of the host, a Claude model that had not written the code. 0.4.0 stayed.

**How it showed.** The route had carried 600 of 20,600 packets. The exit was still away after 11 minutes.

**Cause.** The counts of the other marks halved at each look, so a trickle became the usual traffic.

**Fix.** Nothing fades any more, and the exit stays while [its probes](../an-exits-way-out.md) have a way.

**Test.** `the_loss_of_a_way_for_special_packets_withdraws_nothing_however_many_they_are`.
