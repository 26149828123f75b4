# Reviews of the seal slowed a large fleet's repair

**Found by** the lead, a Claude model, with `scripts/bench-fleet` and a profile.

**How it showed.** Among 1,000 daemons on one machine, a site rejoined in 10 to 12 s, where 0.4.0 took 6.3. The seal took 7% of all the daemons' time.

**Cause.** Each prefix that went between its route and its guard had all the seal's tables built again. Each review also looked under `/proc/sys/net`, which is slow beside many namespaces.

**Fix.** That file is looked for once, and a review ends early if the sealed prefixes and the host are as before. The range of ports is read only where a rule needs it, and the list of legacy tables once a second at most.

**Test.** None, as only the time differs. The tests of the seal show that no change is missed.
