# 157. A restart forgot a path's MTU that the kernel knew

Fixed. Found by the check of the host's side, by a Claude model that had not written the code.

**How it showed.** On a path that reports an MTU of 1,300 and drops fragments, each restart lost 0.2 to 0.3 s of large packets, among them all that had waited.

**Cause.** The fix of bug 51 kept only what the size tests had found. The limit that comes from the kernel is asked for only after a large datagram has been sent.

**Fix.** That limit goes into the bequest too. The kernel is asked again as before.

**Cost.** None that was seen.

**Test.** `a_restart_loses_nothing_on_a_tunnel_with_a_small_mtu_that_drops_fragments`, which failed before.
