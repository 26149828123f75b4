# Bug 1803: over about 100 TCP transfers count as overflow, and fill a metered tunnel

**Found by** a Claude model's check of the core of 0.5.0, on real daemons. **It is not mended.** What follows is the finder's report.

**Rank 2.** It takes only plain use. Promise RU2, and guide/rules.md: under `overflow`, "bulk flows and copies do not count as such traffic". guide/concepts.md defines bulk as traffic that takes all the room it gets, such as a TCP download. Only design/pacing.md adds a floor of 1%.

**How it showed.** A free line of 20 Mbit/s has a metered standby, and no class is configured. 110 or 150 TCP connections send as fast as they can. Within seconds the ingress sheds some of them to the metered tunnel, which they then fill: 17 Mbit/s, and 113 MB in 55 s. In a run of 90 s they were still there after the hold had ended and the route had changed again. With 8, 40 (the control) or 60 connections no TCP crosses it.

**How often.** Four runs of four, two of them on crowded cores.

**Cause.** A flow is bulk only with over 1% of a tunnel (`BULK_SHARE`, `core/src/link/capacity/mod.rs:77`). Among more than 100 equal transfers none is. So the owner counts all of them as firm load (`packet/src/queue/subqueue.rs:56`), and `may_overflow` lets them pay (`core/src/ingress/plan/metered.rs:50`). They are elastic, so both lines stay full and the overflow never ends.

**Test.** `rules::so_do_very_many` in `neap-sim` is expected to fail.
