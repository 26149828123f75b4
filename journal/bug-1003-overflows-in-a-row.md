# Bug 1003: flows left one overflow, and were held in the next

**Found by** the lead developer, a Claude model, in a trace of what [bug 846](bug-846-polls-starve-the-map.md) had left on `world-5000` with seed 71.

**How it showed.** A trunk of 1,200 Mbit/s was still offered 2,100 after 30 s. Nearly all of that was on detours which had been taken to avoid an earlier tunnel, so every sender was on hold. With two narrow tunnels in a row, each beside an idle wide one, small networks lost 5 to 43% for a minute.

**Cause.** A move asked no room of the tunnels that the flow crossed already. That is wrong in two ways. Such a tunnel may overflow too, and its owner's answer come late. Or it may seem to have room only because the first tunnel drops so much. While that one overflows, each flow that goes round it adds its whole rate further on.

**Fix.** A move that the hold will make final also claims room on those tunnels, or else avoids them. Only if no such path exists does it keep them unasked. The same change sheds the route's share of every other overflow on its paths.

**What failed.** We first blamed the late answer alone, and only shed the route's share. That took 43% to 19%, and left 17 to 26% where the first tunnel was the narrower. The claims alone left 1% in a case with twenty flows to a route.

**On real daemons.** A new tester of the core, a Claude model, started twelve flows of four senders on real daemons, over two tunnels of 2 Mbit/s. Some stayed in an overflow in 7 runs of 8 before the fix, and in 7 of 41 after it. In 60 simulated networks of that kind the counts were 42 and 0.
On real daemons the first tunnel's report lagged: it gave 2.5 Mbit/s of 6.2. We had ignored overflows of under 6%, and now count every one. Then 1 run of 32 failed. We guessed that the second tunnel had granted room that it did not have, while the first one's trial held traffic back.
Making no offers until new flows were 0.6 s old gave 3 of 36 by itself, and nothing beside the other change (1 of 16, against 0 of 16), so it was left out. A batch of 72 runs at once overloaded the machine, and is not counted: 27 failed, and in the two that we read no tunnel had asked anyone to leave.

**One more cause.** Traces of the 2 failures in 60 further runs showed that the guess was wrong: the second tunnel was never asked. A tunnel's load is what it sends and drops. When its pace begins, the excess first fills the owner's queue and counts as neither, so for a moment the first tunnel reported 1.7 Mbit/s of 6.3. A sender that planned just then saw no overflow. We tried treating an overflow that was reported within the last second as still there.

**What is left.** The rate did not fall, so that is not merged: 4 of 118 runs still failed. In the three that were read, too little left one of the tunnels, or one flow went round the first alone. Counting the queue's growth as load, which mends the report itself, was built too. With it 4 of 132 failed, so it was not kept. These cases are not traced, and have no test.

**Checks.** On `world-5000` with seed 71, under 0.1% is lost from the twelfth second on, but for two seconds at 35 s. Before, that took 39 s. No flow is severely stuck in the first 40 s, and 15 are stuck, where 528 were.

**Cost.** Such a claim may wait for more tunnels to be measured, and some flows take a longer way for a minute. Nothing changes on the wire.

**Tests.** Both in `crates/sim/tests/sim/series.rs` failed before.
