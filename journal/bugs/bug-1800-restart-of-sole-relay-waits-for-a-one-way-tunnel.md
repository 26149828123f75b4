# Bug 1800: a sole relay's orderly restart loses 6 s of traffic if an unused tunnel works one way only

**Found by** a Claude model's check of the core of 0.5.0, on real daemons. **It is not mended.** What follows is the finder's report.

**Rank 2.** Promise O7: packets "for which it is the only relay" wait for the new daemon. No exception in guide/operating.md or known-issues.md covers this.

**How it showed.** A leaf has one gateway. The gateway has a spare `interface` tunnel that carries no traffic, and that has for 10 s dropped all that the gateway sends. The gateway gets SIGTERM and is started again at once. All traffic to and from the leaf is lost for 6.2 s, which is 621 to 625 packets each way at 100 a second. None of it is delivered late.

**How often.** Four orderly restarts of four, in three runs. With the tunnel cut both ways (the control), or only inward, nothing is lost. A built-in tunnel that is cut one way is harmless, as no handshake ends. One that loses 30 or 50% both ways cost 0.2 and 2.5 s of inbound packets, once each; that was not traced.

**Cause.** The neighbour's greetings arrive, and count as signs of life outside an epoch (`core/src/router/receive.rs:34`). That also wipes the handover's word that the link is dead (`Gate::hear`). The gate then waits `WAIT_FOR_TABLE`, 6 s (`core/src/router/gate.rs:21`, `:102`), for a table that cannot come. Packets wait only `RESTART_WAIT`, 4 s (`plane/src/awaited.rs:10`).

**Test.** `known_issues::a_sole_relays_restart…` in `neap-node` is expected to fail.
