# Loss in bursts: count trials, and price only what is sure

Covers bugs 295, 296, 297, 278 and 10, and 400 and 402 to 404, which a tester (a Claude model) found in the first version. [A later entry](dark-tunnels.md) closes much of what is left here.

## The problem

Every test of loss took packets for independent trials. On 90 nodes whose long tunnels lose 0.3 to 3% in bursts of 10 to 200 ms,
with no event, 0.3.0 flapped 5,000 to 21,000 times in four minutes. A long burst suspended a tunnel, and a short one was a sure new
rate at 40 ms for each 1%. That estimate kept 32 losses, so two tunnels that both lost 2% differed by 40 ms at random (296).
A tunnel that was out for 0.4 s in every 3.4 taught the patience its lull, and the samples that spanned a suspension were thrown away (297).

## The model

One more number for each link: the mean length *m* of its bursts. A burst takes hellos too, so it lies within one sample, and *m* is half
the time by which a lost packet's companions fare worse than the samples on both sides. Packets at a rate *r* then count as
1 / (1 + 2*mr*) trials each, in the onset, the estimate and the trial of a policer. A silence is a failure after 20 *m*.

The recovery's credits and its second estimate went. One estimate with a standard error does both jobs, on the square root of the loss, whose error is constant.

## What each step gained

Simulated, on seeds 1 to 3 of that network. Each row adds to the one before, and other work landed in between.

| | flaps | swings |
|---|---|---|
| 0.3.0 | 11,826; 16,810; 13,369 | 2,100; 3,424; 2,527 |
| trials, the patience, and fear shared among a node's tunnels | 10; 0; 0 | 141; 167; 207 |
| no shortcut back onto a link that the vector has just evaded | 3; 0; 8 | 4; 7; 3 |
| a second more before a return; pins go only on a fresh probe | 12; 6; 0 | 0; 0; 0 |
| a policer's trial counts trials; loss on idle tunnels feeds the fear; samples pooled by trials | 0; 0; 0 | 0; 0; 0 |

The first row was not split. On paper a tunnel's own record is not enough: one that loses 0.3% in bursts of 200 ms has one a minute, and over a third of first bursts outlast the patience.

## The price

A calculation with known losses showed that pricing only what is surely over 1% would lose more than 0.3.0 on most seeds, since bursts leave few trials.
Pricing slighter loss as a share of the distance picks the better of two parallel tunnels, and cannot break Locality. Loss in %, and p99 excess in ms:

| seed | 0.3.0 | a fifth of the distance, 17 ms at 2% | half, at most 5 ms, and 8 ms at 2% (kept) |
|---|---|---|---|
| 12 | 0.408, 5.3 | 0.389, 8.2 | 0.407, 5.5 |
| 13 | 0.978, 26.7 | 0.991, 7.9 | 1.032, 4.6 |
| 14 | 0.462, 6.6 | 0.323, 8.8 | 0.330, 6.3 |
| 16 | 0.512, 5.4 | 0.364, 7.0 | 0.382, 3.7 |

A margin of one error in place of two gained nothing. Putting off suspicion on tunnels that have had no burst yet lowered p99 by up to 2.5 ms, but a cut would then take 1.2 s to leave, so it was not kept.

## The result, on seeds 21 to 28, which nothing was tuned on

These ran before the quicker return after flapping, which is described below.

| | 0.3.0 | now |
|---|---|---|
| flaps | 5,271 to 20,626 | none on five seeds; 1, 6 and 7 |
| swings | 1,370 to 3,112 | one in all |
| lost | 0.37 to 0.93% | 0.30 to 0.74%, lower on each seed |
| p99 excess | 6.0 to 46 ms | 4.3 to 8.6 ms, lower on each seed |
| control traffic | 12 to 17 kB/s | 6 to 7 |

Seed 21 on real daemons, at a fiftieth of the rates on four crowded cores, had no flap, swing or false down. It ran once, and not under 0.3.0. Three flows inside sites broke Locality by 1 to 1.7 ms, and p99 excess was 34 ms.

## What went wrong

- **A step looked like a burst.** Padding and a data-only hole change the mix of packets from one sample to the next, and so does a trial's pace. All three are left out of the measure.
- **A plain sum of packets never recovered.** One second at 60,000 packets outweighed minutes of beats, so samples are pooled by their trials.
- **A flapping spell stayed priced for minutes,** and Locality failed on 25 of 2,000 seeds, against 10. A fall is now judged against the loss before it, with a quarter of *m*.
- **One outage of 0.1 s made the next cut take 2.7 s (400), and hid a policer (402).** A lone outage now counts for neither, and six lossy samples in a row are no bursts. On 60 policed networks, stuck flows then fell below 0.3.0's, though two networks are far worse.
- **The lower bound was also used to lower a price (404),** so traffic returned to a tunnel that lost 60%. A price falls only to the upper bound.
- **A hold of 61.25 s** cured the swings of 59.5 s, but took a second from every flow's margin for Locality. Only a return for a small gain waits now.
- **That upper bound made the return after flapping too slow.** Routes spent their holds on the second best path, and Locality failed on 54 of 6,000 seeds, against 27 under 0.3.0. A spell without loss now counts double, unless the link had reached 55%. On the network that showed it, 15 draws of 40 failed before and 1 after. It costs the heavy case below some more networks. Routes should wait for a recovering link as they do for a shunned one.
- Allowing for means over 0.2 s made a tunnel take 35 s to return after flapping, and helped nothing.

## A loss of about half (10), and policers (278)

The vector left a tunnel that lost 52% for a hole whenever the estimate passed 55%, and came back. The estimate now crosses 55% only when that is sure, either way.
Repair broke in 14 of 200 draws at 52%, and in 7 at 49%. Now it breaks in none.

After a failure that lost over half and ended with its traffic, the rate that got through becomes the limit. Flows were stuck in 40 of 40 draws, and now in none.
A policer that is found under 1.5 times its rate, which had been passing, is taken to have a deep bucket. From 1.12 times, a second of 25% loss kept a false limit for over a minute.

## What is left

- The flaps above nearly all begin just after 10 s. In the seeds that were traced, a burst in the first seconds, before anything foretold it, had opened a window.
- A first long burst on a node's only bad tunnel is a failure. The cure is that a suspension which ends within seconds refunds no hold.
- A clean tunnel beside two with bursts is suspended up to 2.6 s late for some minutes. Only traffic with a near way round leaves at once.
- A tunnel that is dark for 27% of its time loses three times the bytes of 0.3.0 before traffic takes a way that is 150 ms longer (403). With over half lost in bursts of about a second, 6 of 60 networks wait over 10 s for a lasting path.
- `link/` grew by about 120 lines and 17 numbers.

## Three faults found after it had landed

**The tests choked a slow tunnel.** Beats for a loss that is in doubt come to 11 kB/s, and so overfilled a line of 64 kbit/s, which kept the loss in doubt. `a_slow_tunnel_stays_up_under_a_storm_of_records` failed 8 of 8 runs, where the build before failed none.
A link whose budget is lowered, or whose queue stands under light data, now counts as full, and is not tested faster. The test then passed 8 of 8.

**Heavy loss that is not sure yet (the rest of 404).** A link showed 48% lost over its last seconds and was priced at 21 ms, since long bursts make few trials. The table has 150 random networks that lose 55 to 70% in bursts, of which 0.3.0 failed none of the first 100, and 120 draws of the four networks in the test of Locality, of which it fails 3.

| change | wait over 10 s | break Locality |
|---|---|---|
| none | 13 | 8 |
| the wary return from 44% up, in place of 55% | 13 | 18 |
| announce the mean from 44% up, however few the trials | 13 | 8 |
| a last resort while a quarter of the recent packets were lost | 5 | 12 |
| the same, unless the estimate is falling | 6 | 8, but the price jumped up again when the fall ended |
| the same, and a step down forgets the recent packets. Chosen | 7 | 10 |

Most of the rest go back for under 7 s, soon after a new epoch has found the link sound. That is open. On 60 further draws of each of four failing networks, the fifth row took 55 failures to 37, where 0.3.0 has 9, so the gain is smaller than the table suggests.

**The ring.** These changes redrew `ring-turns-behind-a-queue`, and 2 of 400 draws broke Repair, with waits of 10.1 and 11.1 s. In the first, one segment waited nearly 7 s to cross a queue of 1.8 s that dropped over half.
Copying whenever the queue is deep changed nothing, as copies were being sent already. Four copies in place of two left no failure in those 400, with a longest wait of 9.6 s. The margin is still thin.
