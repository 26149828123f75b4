# Bug 171: a queue could go on refusing data after an overload

**Found by** following up a lead from the check of tunnels at 0d14617, by a Claude model. It was found by reading, and not seen on real daemons.

**How it would show.** After an overload, a node drops a tunnel's data until that tunnel's next hello, and counts it as `overload_drops`.

**Cause.** Shedding is reviewed at each read, and a read that fills its batch is taken to have left more behind. If it took the very last packet, and that had waited long, the queue went on shedding. With data refused, only a control packet brought another read.

**Fix.** A queue that the kernel says is empty is not behind.

**Test.** `shedding_ends_when_a_full_read_takes_the_last_packet_however_long_that_waited`, a unit test of that rule.

**Cost.** None.
