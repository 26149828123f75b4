# 191. A neighbour's restart hid a tunnel's classes for a minute

Fixed. Found by reading, by the Claude model that was fixing restarts.

**How it showed.** With `copy_dscp`, no datagram had a class for a minute after the neighbour had restarted, unless that took less than about 150 ms.

**Cause.** Any time without an epoch counted as a failure of the tunnel.

**Fix.** It does not count while a neighbour that asked for a pause is awaited. If that is not back in 4 s, it does.

**Cost.** None that was seen.

**Test.** `a_tunnel_shows_classes_again_as_soon_as_its_neighbour_has_restarted`, which failed before.
