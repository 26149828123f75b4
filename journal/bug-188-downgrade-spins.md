# Bug 188: after a downgrade, the last release spins on an exit's IPv6 client

**Found** as a lead by a tester, a Claude model that had not written the code, and confirmed on real daemons.

**How it shows.** 0d14617, started after this version without the clean-up lines, used 4.7 s of processor time in 5 s. With our rules flushed first it used 0.02 s.

**Cause.** It takes every rule for source ports to be for TCP, and names TCP when it deletes one. So it cannot delete `fwmark 0 sport 1-65534 lookup 6328`, and tries for ever.

**Not fixed.** The rule keeps traffic to port 65535 from passing a guard (bug 34), for UDP too, and the kernel takes no range that has that port.
Both packages were 0.2.0, so the scripts could not tell a downgrade. This one is now 0.3.0, and running the clean-up lines by version is next to try. Running them at every upgrade would lift the guards and leak.
The changelog has the step for going back. `ip -6 rule flush protocol 78` also ends the spin afterwards.

**Test.** `the_last_release_can_delete_the_rules_that_an_exits_client_leaves` is expected to fail. It makes that release's deletion with `ip`.
