# Bug 72: a tunnel that came back after 90 s dropped its keys

**Found by.** The check of tunnels and forwarding at 0d14617, by a model that had not written the code.

**How it showed.** It came up on its old keys, and failed again within 2 s.

**Cause.** The WireGuard library drops all keys 90 s after its first unanswered initiation, and only a handshake stops that timer.

**Fix.** After 60 s unanswered, a link that is up calls every 750 ms. After 80 s, one that is down drops its keys itself, so that it comes back only by a handshake.

**Tests.** `a_tunnel_that_comes_back_after_any_outage_stays_up` in `secure/tests/holding.rs`, in virtual time, which failed before.

**Cost.** An outage of 80 to 90 s ends up to 2 s later, as longer ones do.
