# Bug 1716: two parallel tunnels stay crossed, and both count as metered

Found by a Claude model's check of users' reports against 0.5.0, on real daemons.

**How it showed.** A branch started while its wired line was dead. Its mobile tunnel called from an address that the hub did not list, and got the hub's wired tunnel. The wired one later got the other. Each pair then had one end that said `metered`, so `never` traffic stopped for good.

**Cause.** The hub gave a call from an unlisted address the first tunnel that was down. Nothing in a call told which kind it was for.

**Fix.** Where only some of the tunnels to a peer are metered, a call says which kind it is for, in a byte of `mac2` that was zero. The callee gives it no tunnel of the other kind. A call that does not say, as from 0.5.0 or with a cookie, is taken for the metered kind while such a tunnel is down. Giving all unlisted calls the metered tunnel would have needed no change of format, but would cross the tunnels whenever the wired address is the outdated one.

**Cost.** A daemon of 0.5.0 takes such a call's `mac2` for a cookie's. It then tells a clone from a parallel tunnel by five bits, and not by 69.

**Test.** `a_call_from_an_unlisted_address_gets_a_tunnel_that_is_metered_if_the_callers_is`.
