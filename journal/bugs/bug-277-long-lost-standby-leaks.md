# Bug 277: ten minutes after its standby died, a gateway that lost the LAN sent that traffic in the clear

**Found** by the tester of the host's fixes, a Claude model that had not written the code, on real daemons. It is a rest of bug 239.

**How it showed.** The gateway lost the shared LAN and an anycast address, and all 60 of its pings for them took the default route.

**Cause.** Once a lost node's claims had ended, nothing said that a prefix of this host's was another's too.

**Fix.** The state keeps that, as for bug 247. The kernel thread is told that such a prefix is shared, and when the host loses it, it is guarded like one that a start takes up.

**Test.** `a_lan_that_a_long_lost_standby_has_too_is_guarded_when_the_host_loses_it`, which failed before.

**Cost.** A network that is taken out of `announce` stays refused on this host until its dead standby is forgotten.
