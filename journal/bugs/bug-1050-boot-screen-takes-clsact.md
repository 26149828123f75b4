# The boot's screen took another program's qdisc

**Found by** the tester of the seal's fixes, a Claude model that had not written them.

**How it showed.** A set-up that runs `tc qdisc add dev eth0 clsact` failed at the next boot.

**Cause.** The guard now came first. It was never released.

**Fix.** It screens only the uplinks whose qdisc Neap has made.

**Test.** `a_boots_guard_leaves_the_qdisc_to_whoever_made_it_last_time`.
