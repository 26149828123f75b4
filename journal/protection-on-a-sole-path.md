# Repairing a sole path: a delayed copy, or parity

## Problem

A protected flow with no second path must be repaired on its own. The targets were under 0.2% left of 2% random loss, for at most 1.1 times the flow's bytes, and the best result on bursts.

## Options

Both were built into the daemon. "Try Reed-Solomon parity on a sole path" has parity (from `reed-solomon-simd`) beside the copy, and the measurement. "Remove parity, which loses to the delayed copy on bursts" takes it out again.

- **Copy.** Each packet is sent again after a fixed delay.
- **Parity.** A session's packets form a block for a set time. Its parity packets follow at once, or spread over a further time.

At the first of those commits:

    NEAP_REPAIR=BLOCK_MS,DELAY_MS,PERCENT cargo test --workspace --test node loss_left -- --ignored --nocapture

That runs two whole nodes for 600 s of virtual time, with payloads of 60 to 300 bytes. The tunnel loses 2% of data, at random or in bursts of exponential length. Every scheme meets the same bursts. Each ran once.

Loss left, in percent, at 500 packets a second. "Late" is the mean added delay of the repaired packets in bursts of 10 ms.

| scheme | longest delay | random | bursts of 10 ms | 30 ms | 80 ms | late, ms | bytes |
|---|---|---|---|---|---|---|---|
| copy | 10 | 0.043 | 0.76 | 1.50 | 1.67 | 9 | 1.00 |
| **copy** | **20** | 0.051 | **0.29** | **1.07** | **1.48** | 18 | 1.00 |
| parity 100%, block 20 | 20 | 0.000 | 0.85 | 1.48 | 1.66 | 13 | 1.51 |
| parity 100%, block 10, spread 10 | 20 | 0.000 | 0.84 | 1.58 | 1.71 | 11 | 1.45 |
| parity 100%, block 5, spread 15 | 20 | 0.000 | 0.86 | 1.60 | 1.72 | 13 | 1.38 |
| parity 25%, block 20 | 20 | 0.005 | 1.71 | 2.01 | 1.87 | 11 | 0.45 |
| copy | 40 | 0.038 | 0.08 | 0.53 | 1.15 | 36 | 1.00 |
| parity 100%, block 40 | 40 | 0.000 | 0.49 | 1.09 | 1.49 | 24 | 1.55 |
| parity 100%, block 20, spread 20 | 40 | 0.000 | 0.45 | 1.28 | 1.59 | 20 | 1.51 |
| parity 25%, block 40 | 40 | 0.001 | 1.43 | 1.95 | 1.86 | 23 | 0.39 |

At 50 packets a second, as one game or call sends, a block of 20 ms holds one packet. Parity is then a copy with a larger header: the same 0.04, 0.29, 1.05 and 1.48%, for 1.16 times the bytes. A block of 40 ms leaves 0.00, 0.20, 0.78 and 1.30% for 1.30, and the copy at 40 ms 0.04, 0.10, 0.54 and 1.15%.

## Choice

The copy. Every copy is the whole delay away from its original, while the last packets of a block are next to their parity, so one burst takes both. Parity is also padded to the block's longest packet, which puts it over the limit on bytes. It needs the egress to keep every packet, and both ends to agree on what relays change, such as the TTL.

Parity does win on random loss in a dense flow: a tenth of the loss for under half the bytes. That case already meets its target with a copy, and a second scheme would need a way to tell random loss from bursts.

The delay is 20 ms, one frame of a call. At 40 ms far less is left in short bursts, but on a path that loses over 1% the delay becomes the flow's p99, and a jitter buffer may no longer wait for the packet. Neither scheme helps much against bursts of 80 ms. Only a second path does.

## Wrong guess

Spreading a block's parity over time was expected to close most of the gap to the copy. It gained nothing.

## On real daemons

One run of `neap-lab run`, 40 s at 500 packets a second over a tunnel that loses 2% at random: the protected flow lost 0.065% for 1.00 times its bytes, with a p99 excess of 21.2 ms. A plain flow beside it lost 2.08%.

## Two paths that share a tunnel

Both packets crossed a shared tunnel at the same moment, so a burst there cost more than on a sole path. Such a copy is now delayed too, if its path is under 10 ms slower. A slower one is not, since the gap after a failure would pass 50 ms. `two_paths_that_share_a_bursty_tunnel_lose_no_more_than_one_would` failed before.
