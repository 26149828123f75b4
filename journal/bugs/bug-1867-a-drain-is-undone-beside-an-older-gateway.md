# Bug 1867: a safe drain is undone beside a gateway of 0.5.0

**Found by** a Claude model's check of the fix of bug 1817, on real daemons. That fix caused it.

**How it showed.** Two gateways shared a machine's /32, and the standby ran 0.5.0. The router followed the drain and nothing was lost, but the drain was undone, and exited with 1.

**Cause.** Version 0.5.0 never says that a single address sends through it, and its silence is taken for the site's.

**Fix.** For a single address that a gateway has not listed, the drain also reads that gateway's answer about what it sends from each prefix, which 0.5.0 gives too.

**Test.** Only the tester's script, which needs the older daemon.

**Cost.** That answer covers the last 10 s and includes ICMP errors, so it is weaker proof.
