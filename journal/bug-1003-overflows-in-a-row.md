# Bug 1003: flows left one overflow, and were held in the next

**Found by** the lead developer, a Claude model, in a trace of what [bug 846](bug-846-polls-starve-the-map.md) had left on `world-5000` with seed 71.

**How it showed.** A trunk of 1,200 Mbit/s was still offered 2,100 after 30 s. Nearly all of that was on detours which had been taken to avoid an earlier tunnel, so every sender was on hold. With two narrow tunnels in a row, each beside an idle wide one, small networks lost 5 to 43% for a minute.

**Cause.** A move asked no room of the tunnels that the flow crossed already. That is wrong in two ways. Such a tunnel may overflow too, and its owner's answer come late. Or it may seem to have room only because the first tunnel drops so much. While that one overflows, each flow that goes round it adds its whole rate further on.

**Fix.** A move that the hold will make final also claims room on those tunnels, or else avoids them. Only if no such path exists does it keep them unasked. The same change sheds the route's share of every other overflow on its paths.

**What failed.** We first blamed the late answer alone, and only shed the route's share. That took 43% to 19%, and left 17 to 26% where the first tunnel was the narrower. The claims alone left 1% in a case with twenty flows to a route.

**Cost.** Such a claim may wait for more tunnels to be measured, and some flows take a longer way for a minute. Nothing changes on the wire.

**Tests.** Both in `crates/sim/tests/sim/series.rs` failed before.
