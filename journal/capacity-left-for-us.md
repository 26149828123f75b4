# Capacity is what is left for us

[Capacity](capacity.md) tells how the first design, last seen at 1788d2f, came to doubt a queue and trust a train. This is its replacement, `link/capacity/`.

## The problem

A train passes a policer and other people's traffic at line rate. So two trains raised a true limit, traffic came back, and was lost for the length of
its hold. From 30 s on, 1788d2f loses 45% on `cross-traffic`, 31% on `policer`, 32% on `shared-uplink` and 22% on `ramp` ([baseline](baseline-1788d2f.md)).

There was a second fault, which we saw only on paper. What gets through a shared queue is more than is left. Offer 48 Mbit/s beside 180 to a line of 200, and 42
arrive, though 20 are free. Pacing to what arrived converges on 20 by a tenth at a time, and a route may move once.

## The design

One experiment for each question. A train gives the line rate. A trial sends less, and sees whether the congestion answers. A probe sends more, with padding.
The overload of a queue is linear in our load, so a trial's two loads give both the line rate and the others' share.

Each part taken out by itself, in the simulator, with detours:

| taken out | scenario | with | without |
|---|---|---|---|
| the slope from two loads | `cross-traffic` | calm after 1.5 s, no loss from 30 s | calm after 293 s, 0.013% lost, flapping broken |
| probes | `policer`, lifted at 200 s | traffic is back after 17 s | a promise is broken |
| measuring a rising load | `ramp` | no loss | 0.0007% lost |
| hurried hellos | `herd-small`, `elephant` | 2.66 and 1.00 Gbit lost; p99 of 75 and 95 ms in that minute | 2.63 and 0.85 Gbit; 100 and 113 ms |
| joining uplinks | `shared-uplink` | no loss | no loss |

The last two gain nothing in loss there. Hurried hellos stay because trials and probes end on them, and a probe into a policer loses for as long as it lasts.
Two tunnels that overflow together each keep to their half, which is safe while the load is fixed. Joining matters when one is idle and is asked for room, and for bulk;
`crates/sim/tests/capacity/underlay.rs` has both.

## Options set aside, on paper

- **The others' share from one overload and a train.** It needs no trial. But a token-bucket shaper passes a train too, and would be left with a capacity of nothing.
- **Large bursts to test a policer.** They tell whether the bucket has grown, not what the rate is, and a bucket may hold a second.
- **RFC 8382's correlation of delays.** One herd fills equal tunnels alike. A train on one link is a signal that only a shared queue passes on.
  Even so our first version joined two equal, separate tunnels: one still held the queue of its own train. Hellos now leave just before a train as well.
- **Pacing games to what is left.** With no detour that drops 58% where the shared queue drops 12%.

## What the truth showed

We logged every link's estimate beside the truth, each second, over 500 schedules of the search: 830,000 link-seconds. The first version was too low for 3,372 of
them, had missed an uplink for 3,742 and stood in a queue for 1,910. After the fixes below: 1,650, 991 and 201. Most of the rest that we looked at had jitter as deep as the buffer, or a buffer under 10 ms.

- A train overfills a shallow buffer. Its own losses, with slight loss round them, passed for a policer.
- Loss of 0.5% paused by chance during a trial. A trial now needs 16 packets at stake.
- Links that filled one uplink each took the other for other people. So neither was paced, and no train fitted in to tell. Such links are now joined on suspicion.
- Jitter was learned only in calm, and so never on a link that began full. It is now the turns of the queue, which filling and draining do not have.
- A shrinking queue counted as ours. With jitter some sample always shrinks, so the link stayed congested, and untested, for good.

## Other wrong guesses

- **That room should come back in steps.** The probe climbs in steps, but its answer must come whole. When cross traffic ended we gave back twice the limit, half the flows
  returned, and the rest waited out the hold: Locality broke on one seed of three.
- **That an idle link could do with a lower bound.** A pressing claim was granted in full, and `elephant` lost 65 Gbit. One train of 200 cars now sizes a gigabit.
- **That bulk need yield only half the line.** Beside 63% of other traffic it kept 220 ms of queue. It now yields until an eighth is left. We did not measure it against other people's TCP.
- **That long trains were cheap.** Sent every 30 s on full tunnels they cost 2.05 kB/s a node on `tidewell-sessions`. Short ones that only look for a gain cost 0.39.
- **That it would be smaller.** The aim was half of 970 lines. It is about 1,900 without its tests, of which uplinks, probes and the schedule of trains are new.

## A shaper taken for other people's traffic

Two real daemons, `tc qdisc ... tbf rate 2mbit burst 5kb latency 50ms`, and half as much UDP again. In 4 runs of 16 on one rig, and 1 of 15 on another, the capacity stayed at a third of the truth.
A trial on a slow link counts some fifty packets, so noise can pass for "others took up what we left". After that verdict no further trial was ever run: each later sign was
read through it. Now a lasting overload is tried again after 2, 4, 8 ... 30 s, and a trial allows for two packets of error. On a busy host the first verdict was still low in about a third of 36 runs, but
all were right within 10 s. The simulator never showed this, as its fluid has no such noise.
