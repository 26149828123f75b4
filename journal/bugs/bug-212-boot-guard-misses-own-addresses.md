# Bug 212: `neap guard` left the node's own addresses to the default route

**Found** by a tester of the host, a Claude model that had not written the code, on real daemons. It was a rest of bug 25.

**How it showed.** From a boot until the daemon ran, packets for the node's own addresses, anycast ones too, left in the clear. So would those for a shared LAN whose port was not up yet.

**Cause.** What the host has itself has no guard of the overlay's, and the command set none of the guards that stand behind the host's own routes.

**Fix.** It sets one for each of `addresses`, and for each prefix that had one in the last run, which the state now keeps. Guarding all of `announce` was set aside, as that would hide a wider route of the host's, for good if the daemon cannot start.

**Test.** `what_a_host_does_not_have_yet_at_a_boot_is_refused`. Without the fix it fails at its wait for the saved list. The tester's script shows the leak, and passes now.

**Cost.** One more key in `state.json`.
