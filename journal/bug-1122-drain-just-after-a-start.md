# Bug 1122: just after its start, a sole relay could be drained

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**How it showed.** `neap drain && reboot` passed in the 3 s for which a crashed daemon waited for a dead neighbour. After an orderly restart it passed for flows of under a packet a second. The reboot then cut them off.

**Cause.** The check goes by the traffic that the daemon has seen, and a new one has seen none.

**Fix.** The check waits until the daemon relays, and a second more. If it then finds nothing to move, and the daemon has run for under 8 s, it looks again at that age. This holds for a tunnel's drain and for `--check` too.

**Test.** `a_sole_relay_that_has_just_started_does_not_pass_for_an_idle_one`, which failed before. The tester's script passes.

**Cost.** The drain of an idle node takes up to 8 s longer after a start. A flow that sends nothing in that time is still not known.
