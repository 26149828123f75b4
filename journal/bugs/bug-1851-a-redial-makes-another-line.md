# Bug 1851: after a redial, tunnels without bind stay off the host's only line

Found by a new tester of the fix of bug 1715, a Claude model, on real daemons.

**How it showed.** A node had only `ppp0`, and a metered tunnel that was bound to it. After a redial its other tunnel stayed down.

**Cause.** The first fix of bug 1715 compared the dead device's index with the new one's, and took them for two lines.

**Fix.** A tunnel no longer remembers which line it had, but only whether it has been up beside a reserved one. Names would have failed in the same way when a device is renamed.

**Cost.** None is known.

**Test.** `a_tunnel_that_shares_the_hosts_only_line_with_a_metered_one_returns_after_a_redial`.
