# Bug 1763: a rolling restart dropped packets that were still catching up

**Found by** a Claude model's check of 0.5.0 against the clients' record.

**How it showed.** An ingress was restarted, and a relay a second later. Each was away for 1.5 s, and the ingress dropped about 60 packets.

**Cause.** A packet's patience was fixed as it joined its line. One that joined behind others which were catching up got one second, as no restart had been announced then. It was older than that when it met the next restart.

**Fix.** Whenever a waiting packet finds no way, it gets the patience of that moment, counted from when it was read. So none waits for over 4 s in all.

**Test.** `packets_that_are_catching_up_after_one_restart_wait_for_the_next`, which lost 63 packets before.

**Cost.** None.
