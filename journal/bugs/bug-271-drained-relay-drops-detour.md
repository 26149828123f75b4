# 271. A detour's flows lost packets when its relay was drained or restarted

Fixed. Found by the Claude model that fixed [bug 48](bug-48-restart-drops-detours.md), on real daemons, and traced in the simulator by another.

**How it showed.** Flows that needed a detour lost about 200 packets when its relay stopped in order, though a second relay had room.

**Cause.** A node that stops is drained first. The ingress took that for a failure of the detour, and put its flows back on the vector, which was the full tunnel that they had left.
They overflowed it until its owner had noticed and a new detour had been granted, which took 0.27 s in the simulator. The relay would have carried them all that time.

**Fix** (`ingress/route/drain.rs`). If a tunnel has become a last resort and is otherwise no worse, its flows stay for one negotiation, of at most 1.5 s. They go straight to any path with room, and the rest then follow the vector.

**Cost.** A drain takes up to 1.5 s longer to clear a relay. Flows that find no room still overflow the vector, as they must. The move is logged as `better`, where it was a `repair` and a `spill`.

**Tests.** `flows_go_straight_from_a_relay_that_stops_to_another` in `sim/tests/sim/relief.rs` lost 3 Mbit before, and nothing after. The one beside it has no other room.
