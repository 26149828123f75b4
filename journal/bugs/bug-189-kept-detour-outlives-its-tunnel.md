# 189. A detour outlives a tunnel that does not come back from a restart

Open. A cost of the fix of bug 48. Found by the test of the day's fixes to restarts, by a Claude model that had not written the code.

**How it showed.** A node was restarted without one of its peers. Flows on a detour by that peer lost about 600 packets over 2 s, where they had lost about 120.

**Cause.** A detour is kept for a second after its destination has a route again, since tunnels come back one by one. Until then the ingress cannot tell a tunnel that is gone from one that is slow, and nor can the relay.

**Why it is left.** A shorter wait was tried. With 0.35 s the test still failed. With 0.2 s it passed, but plain restarts then lost 766 to 1,350 packets where they lose none, if the last tunnel was encrypted and 20 to 140 ms long. That is bug 48 again. The restarted node would have to say which tunnels it no longer has, which needs a new message, and does not cover a tunnel that is cut.

**Test.** `a_detour_whose_tunnel_does_not_come_back_from_a_restart_is_left_at_once`, which is expected to fail.

A restart of the detour's relay is fixed, as [bug 271](bug-271-drained-relay-drops-detour.md). That fix does not apply here, since it needs the old path to work while the new one is claimed.
