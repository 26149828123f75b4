# Bug 1806: a relay's orderly restart loses full packets if the idle way round is narrower

**Found by** a Claude model's check of the core of 0.5.0, on real daemons. **It is not mended.** What follows is the finder's report.

**Rank 3.** Promise O7. guide/operating.md lists the only cases in which a restart loses packets, and this is not among them. wire/data-format.md admits such loss only "as after a failover".

**How it showed.** Full packets cross a relay at 200 a second. The idle way round has a tunnel that silently drops datagrams of over 1,400 bytes. The relay gets SIGTERM, and 50 to 69 packets are lost in the next 0.3 s, while it still runs and could have carried them.

**How often.** Three runs of three. Without the limit (the control) nothing is lost.

**Cause**, from reading. A tunnel is tested only at the size of the largest datagram that it has carried (`node/src/peers/links.rs`, `peer.sizing.note(largest)` in `tend`), so an idle one's limit is unknown. The stopping relay's drain moves the traffic there at once.

**Test.** `known_issues::a_relays_restart_loses_no_full_packet…` in `neap-node` is expected to fail.
