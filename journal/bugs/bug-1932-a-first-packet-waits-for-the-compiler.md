# Bug 1932: a tunnel's first packet waited for the kernel's compiler

**Found by** a Claude model's run of all tests. 0.5.0 has the same code.

**How it showed.** In `both_kinds_of_peer_mix…` a relay stood still for 1.5 s as its first packet for a new tunnel came. Both neighbours gave it up, and the ping was lost.

**Cause.** Sampling the stacks of blocked threads showed forwarding threads in `sk_attach_filter` for up to 1.4 s. A tunnel's outlet is opened for its first packet, and had a filter against broadcasts. The kernel compiles every filter under one lock for the machine, which other daemons held while they loaded their programs. My first guess was the routing lock.

**Fix.** An outlet has no filter. Broadcasts that have gathered in it are thrown away before the kernel is asked for a report.

**Test.** `an_outlet_has_no_filter_and_broadcasts_do_not_silence_its_reports` in `neap-sys`. It was written with the fix, and no new tester has seen either.

**Cost.** Broadcasts to the daemon's port can fill one default receive buffer for each outlet. A start, and the refusal of a flood, still wait for that lock.
