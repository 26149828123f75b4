# Bug 851: a route swung between a barred tunnel and a drained relay

Found by the independent check `core`, made by a model that had not written the code, on real daemons. 0.3.0 does the same.

**How it showed.** A tunnel dropped one UDP port and passed padding. The only other way was by a drained relay. The route changed about once a second, and the flow lost 55%.

**Causes.** The check named the first, from reading. Mending that alone changed nothing: the test's log of changes was the same to the microsecond.

1. A barred tunnel cost one last resort, whatever it had lost. That is less than two drained relays, or a path that loses a third.
2. The tunnel was never barred. A bar needed a relapse after the tunnel had been *cleared*, which takes 300 packets of padding. But its price falls in steps, and is under a last resort after a few. Traffic on a last resort came back then, 0.3 s after it had left, and the count began again.

**Fix.** Heavy loss that returns after padding alone had halved the estimate is a relapse too. A barred tunnel costs what its loss did, up to four last resorts. That is still under a hole, since the tunnel may have mended.
The whole order is at the top of `link/health/penalty.rs`.

**Cost.** As without a drain, traffic tries the tunnel again only after 30 s, doubling to 8 minutes. Last resorts add up, so five drained relays in a row still rank behind a barred tunnel.

**Test.** `a_barred_tunnel_draws_no_traffic_from_drained_relays` lost 24% before.
