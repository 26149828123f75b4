# Bug 188: after a downgrade, the last release spins on an exit's IPv6 client

**Found** as a lead by a tester, a Claude model that had not written the code, and confirmed on real daemons.

**How it shows.** 0d14617, started after this version without the clean-up lines, used 4.7 s of processor time in 5 s. With our rules flushed first it used 0.02 s.

**Cause.** It takes every rule for source ports to be for TCP, and names TCP when it deletes one. So it cannot delete `fwmark 0 sport 1-65534 lookup 6328`, and tries for ever.

**Fix.** On a downgrade, the package's `postrm` restarts the daemon as the earlier release, and deletes the rules of the kinds that this one does not know. The others stay, so an exit's client does not leak meanwhile, as it would with the whole clean-up.
The rule itself has to stay in this release: it keeps traffic to port 65535 from passing a guard (bug 34). So whoever swaps the program by hand still needs the changelog's step, as no code of this release runs then.

**Test.** `a_downgrade_leaves_only_rules_that_the_last_release_can_delete_and_they_still_guard` runs the script. It replaces the test that was expected to fail. With 0d14617 itself, the use of the processor fell from 2.6 s in 3 s to 0.02 s.
That run also showed that the first version deleted all the host's rules, as `ip rule show protocol 78` filters nothing. The test had listed them the same way, and now compares the others too.

**Cost.** One more restart in a downgrade. Under systemd 252, a downgrade of an exit's IPv4 client and the upgrade after it each lost none of 600 pings.
