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

**What is left.** The rate did not fall, so that is not merged: 4 of 118 runs still failed. In the three that were read, too little left one of the tunnels, or one flow went round the first alone. Counting the queue's growth as load, which mends the report itself, was built too. With it 4 of 132 failed, so it was not kept.

**Checks.** On `world-5000` with seed 71, under 0.1% is lost from the twelfth second on, but for two seconds at 35 s. Before, that took 39 s. No flow is severely stuck in the first 40 s, and 15 are stuck, where 528 were.

**Cost.** Such a claim may wait for more tunnels to be measured, and some flows take a longer way for a minute. Nothing changes on the wire.

**Tests.** Both in `crates/sim/tests/sim/series.rs` failed before.

## The rest, traced but not fixed

A Claude model restaged the twelve flows with whole nodes in virtual time, on shapers with a bucket of 4 kB. The senders began up to 1.2 s apart. In 35 of 120 draws packets were still lost after 6 s. The traces show two causes.

- **The load lags on a slow line.** It is read every 50 ms, which is ten packets, so even a doubling passes for chance and is followed over half a second. The owner releases too little, or grants room that is taken, and the hold makes that final.
- **A train of eight cars overrates a shaper by half,** as the bucket passes its first three at once.

These changes were added one after the other. The draws were also used to choose them.

| change | draws that fail |
|---|---|
| none | 35 of 120 |
| chance is judged by the load so far, not by the new one | 16 of 120 |
| only a train's evenly spaced tail counts, if it began in a rush | 17 of 120 |
| a final move sheds its share if the load has risen since its offer | 8 of 120 |
| the growth of the owner's queue counts as load | 14 of 240 |
| a jump of the load may go on for a period more, and a round adds what new senders' own meters show | 3 of 240 |
| an ingress adds its flows of under 0.5 s to each report | 2 of 240 |

**None of it is merged.** Together with [the fix for idle detours](bug-82-flows-stay-stuck.md#a-third-pass), it broke `a_thin_flow_of_another_priority_does_not_make_catching_up_overfill_a_tunnel`. On seeds 20,000 to 22,999, flapping failed in 13 networks against 8, Locality in 17 against 11, and herding in 87 against 88. Severe flaps rose from 2 networks to 6, and swings from none to 2. There was no time to find which change did that, or to try real daemons.
The rule about a train's tail is worth trying alone. With these changes the expected failure of [bug 231](bug-231-survey-drops-limit.md) passed.

`flows_that_begin_together_all_leave_two_slow_lines_in_a_row` is expected to fail.
