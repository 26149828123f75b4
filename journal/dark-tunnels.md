# Tunnels that keep going dark, and other faults of the loss model

Bugs 400, 402 to 404 and 406, and 425 to 429, which turned up behind them. It follows [loss in bursts](loss-in-bursts.md).

## How the regressions were told from chance

On 6,000 seeds of the search, the new model had 50 swings for 0.3.0's 23, and 4 failures of Repair for 1. We ran all 102 networks that either build had failed, in 8 further draws each.
Swings came in 13 draws against 37, and Repair broke in 10 against 11. So those two counts were chance: two networks had 38 of the swings. About ten networks did differ, and led to the causes below.

## Heavy loss in long bursts (404, 403)

0.3.0 suspended such a tunnel at every burst, so it stayed shunned. Once bursts were excused the shun ran out, and only an estimate of a few trials kept traffic away. Three special cases in the price had not made that safe.
They are gone. The shun now counts outages in the samples, whether or not they suspended the link, and a sum of the time that the link is dark beyond an eighth.

These are triangles that lose 35 to 70% in bursts of 0.05 to 1 s. The table counts those that wait over 10 s.

| | networks | 0.3.0 | |
|---|---|---|---|
| before | 0 to 149 | 0 | 7 |
| outages prolong a shun, with or without the old special cases | 0 to 149 | 0 | 0 |
| an outage just after a return is a failure; a term is three times the longest spell of being up | 0 to 399 | 3 | 5 |
| a first term of 5 s, and not 2.5 | 0 to 399 | 3 | 4 |
| a term of one and a half times, and steady loss is no outage | 400 to 799 | 5 | 8 |
| **the term grows after a dozen failures, and steady loss earns only the first** | 400 to 799 | 5 | 2 |

The longer terms of the third row broke Locality after an ordinary spell of flapping or loss, which led to the fifth. That failed because bursts are hard to measure where most samples have one.
`heavy-loss-in-long-bursts` broke Repair in 10 of 200 draws under 0.3.0, in 65 before, and in 4 or 5 with the builds near the fourth row. A tunnel that is dark for 27% of its time now loses under half the bytes that it did under 0.3.0.

## The other causes

| bug | cause | fix | gain |
|---|---|---|---|
| 425 | A fall was found sure with a quarter of the burst length, but bounded with all of it. The mean started again for ever, and a tunnel that lost 5% kept the price of a black hole. | Both use the same length, and each step down is announced. | seed 9504631 broke Repair in 4 of 12 draws, and now in none |
| 426 | A spell of loss that ended as its traffic left passed for a policer, and barred the tunnel for a minute. | The load is offered again as filler, while a policer's bucket would be empty. | such a bar was in 11 of the 37 networks that broke Locality; 81 failing draws of 408 fell to 61 |
| 427 | A heavy loss of data was not revised while any other series was in doubt, and was compared with all packets as if bursts hit only one of them. | Always revise from a quarter up, and compare by packets. | seed 9501635: 2 of 12 draws, and now none of 24 |
| 428 | A flooded tunnel that lost 7% was only surely over 3%, and lost its limit once the queue passed for distance. | Room goes by the mean, and other people's traffic is remembered for two minutes while the loss lasts. | the mean alone left 25 of 200 draws stuck, and both leave 3; 0.3.0 has 4 |
| 402 | A trial counted bursts, and so could not show a policer on a tunnel with bursts of 10 ms. | It counts packets if the loss came with a rise of our load. | on 170 policed networks, 1.17 stuck flows each fell to 0.32; 0.3.0 has 0.59 |
| 429 | A deep buffer that filled at once was a silence, and so a failure. | While the neighbour fills a tunnel, four times the queue that it has shown beyond 150 ms is excused. | three networks, 36 draws: Repair 3 to 1, swings 11 to 7 |
| 406 | The start's grace had also covered first bursts and stalls. | A node's own new tunnels wait up to 2 s. Its neighbours do not, so a second crash is found as fast as ever. | of 147 networks with new false downs, 127 had them in another draw, and now 39; 0.3.0 has 21 |

One sample of up to 20 mean bursts now counts as one outage, where it was 6. A shortcut waits a second beyond the hold before it returns to a link, as a next hop did already.

## A failure soon after brief outages (400)

Two outages 5 s apart are just what a tunnel with bursts shows, and to suspend it at the third would break the promise on flapping. So only more evidence can help.
Bursts now excuse nothing once another node has dropped the neighbour, or once a busy tunnel has paused for longer than its bursts would with a chance of 5%.
Of 40 networks whose node dies after outages of all long tunnels, 9 are slower than under 0.3.0, where 13 were. The first version gained less, because the neighbour's promised patience held the excuse too.
Taking another node's mere suspicion as a witness was not built. On paper it would suspend several tunnels falsely in each run of `bursts`.

## Tried and dropped

Counting packets in every trial found each policer, but also false ones: 8 of 18 seeds of `bursts` flapped, where 2 had.

Pricing a recovering tunnel as a shunned one, so that routes wait for it, changed 19 failures of Locality in 168 draws to 15, nearly all in one network. The wait itself was too short: it now lasts up to two terms.

## On networks that none of this was tuned on

The build also had other work on relief and leaves.

| | 0.3.0 | now |
|---|---|---|
| search, 4,000 seeds from 9,000,000: stuck | 118 | 84 |
| flapping | 20 | 16 |
| swings | 22 | 9 |
| Locality | 17 | 19 |
| Repair | 1 | 2 |
| false downs | 230 | 244 |
| triangles 800 to 1199 that wait over 10 s | 3 | 4 |

`bursts`, seeds 41 to 48, had no flap on five, and 2, 2 and 10 on the three with a false down. Four seeds had one or two swings. `shared-fate`, seed 14, has an outage p99 of 0.309 s, and had 0.291 before.
On real daemons, in one run each, short spells of loss on four tunnels left a median excess of 25.5 ms before, and 0.35 now.

## What is left

Both of those failures of Repair come again in most draws.

- Seed 9002412 fails in 10 of 12, against 1 under 0.3.0 and none before the patience for new tunnels. A tunnel that has carried no data since its node's restart comes up as a black hole, and takes traffic untested for half a second. Probation for such a tunnel should cure it, but would add news to a large fleet's start.
- Seed 9002844 fails in all 12, against 2 under 0.3.0 and 11 before. A tunnel that had lost 85% keeps its price for about 11 s after the flows' ends are connected again. We did not find why.
- No test covers the patience for deep buffers. `link/` has grown again.

## Two more failures of Repair
In seed 9002412 a tunnel that had been down since its node's start came up as a black hole, and took traffic untested. A node that has traffic now puts every tunnel that comes up on probation, after its own first 8 s.

In seed 9002844 a loss of 85% had lowered a stream's budget, so the tunnel passed for slow, and got one packet of padding every 2 s long after the loss had ended. A slow tunnel is now tested at the full rate once its
other packets pass. The longest wait in six draws fell from 13 to 23 s to 7 to 11, so one of them still breaks Repair. Two small scenarios that we wrote for it did not show the fault.

## The search before 0.3.0
The table counts the seeds that fail in each way at ab2427f, from seed 9,700,000 on. None of them was used in tuning. The figures in brackets are of 0d14617, with its own judge.

| seeds | any | loop freedom | safe restart | repair | bounded flapping | locality | no herding |
|---|---|---|---|---|---|---|---|
| 20,000 | **791** (776) | 0 | 0 | **9** (6) | **121** (128) | **97** (108) | **610** (575) |
| 3,000 with hosts | **358** (453) | 0 | 0 | **3** (6) | **111** (229) | **20** (16) | **259** (262) |

| [severe](../docs/lab/report.md) | swings | flaps | dark | slow | stuck |
|---|---|---|---|---|---|
| 20,000 | **24** (22) | **42** (43) | **5** (4) | **7** (9) | **280** (281) |
| 3,000 with hosts | **31** (67) | **41** (146) | **2** (2) | 0 (0) | **190** (191) |
