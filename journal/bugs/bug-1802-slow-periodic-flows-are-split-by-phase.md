# Bug 1802: slow periodic flows are split by their phase, so the narrow line overflows in every period

**Found by** a Claude model's check of the core of 0.5.0, on real daemons. **It is not mended.** What follows is the finder's report.

**Rank 2.** Promises R6 and R8. It is the lead "900 slow flows lost 5% for 130 s". It resembles K64, but the mean load on the line fits, and the loss can outlast the hold.

**How it showed.** 2,000 flows each send 1,000 bytes every 2 s, at phases that are spread evenly. Together they offer a smooth 9 Mbit/s to a line of 6 Mbit/s, beside an idle one of 200. Neap sheds most of them. But those that stay all send in the same part of the period. In one run, the narrow line carried this in each tenth of it:

    0.0 0.0 2.8 5.8 5.7 5.7 2.6 0.0 0.0 0.0 Mbit/s

So 350 to 500 flows keep losing packets, which is 6 to 9% of all traffic, for at least the hold. In one run of 200 s with a `never` class, 1 to 2% was still lost until 190 s, and with 6,000 flows 1.5 to 3% until 140 s. `neap why` gave the line's flows as 2.5 Mbit/s, beside a receipt of 12% loss.

**How often.** Five runs of seven with 2,000 flows, two of the five on crowded cores, and all four runs of an earlier script. The split by phase was there in the passing runs too, but left too few flows to overflow. With 1,000 flows it was one run of two, and with 3,000 none of one. The same load as 100 flows (the control) passed twice. It did not show in one run where the flows began over 30 s, nor in one where a cut moved them (`CUT=1`).

**Cause**, from reading. A slow flow's measured rate depends on the moment of the reading. With one packet it counts as running for only 0.3 s (`packet/src/traffic/rate.rs:132`), and later an overdue packet lowers its rate (`:137`). The ingress moves running flows in order of that rate (`core/src/readings.rs:83`, `core/src/ingress/plan.rs:287`). So each move takes flows of neighbouring phases, and the plan sees only their mean.

**Test.** There is none yet. One try with whole nodes in virtual time, with 1,500 to 2,500 flows, did not show it.
