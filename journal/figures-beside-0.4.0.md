# The figures of later builds beside 0.4.0

## dd9e228c

The methods are in [the manual](../docs/performance.md), with forwarding measured for 2 s. The builds ran in turn on one VM of 32 cores, which failed before the last run. All runs were valid, and broke no promise.

| | 0.4.0 | dd9e228c |
|---|---|---|
| sessions: Gbit lost | 0.30, 0.15, 0.12 | 0.18, 0.11 |
| p99 excess from 30 s on, ms | 20, 52, 51 | 15, 32 |
| outage p99, s | 0.92, 0.25, 0.13 | 0.14, 0.92 |
| a daemon's CPU, % | 8.6, 8.6, 8.4 | 8.8, 8.9 |
| failure: Gbit lost | 0.0104, 0.0088, 0.0096 | 0.0099, 0.0087 |
| p99 excess, ms | 3.6, 3.5, 3.8 | 3.5, 3.6 |
| outage p99, s | 0.56, 0.54, 0.54 | 0.56, 0.53 |
| a hub relays, thousands a second | 319, 317, 314 | 309, 309 |
| one BBR flow, Gbit/s | 11.1, 10.5, 10.8 | 10.2, 10.6 |

`world-5000` ran whole on three seeds at once, in 27 minutes and 31 GB each. The third report was lost with the VM.

| seed | first relief, s | lost from 30 s on; in the last minute, % | last minute's p99 excess, ms | outage p99, s | flaps; slow; stuck; severely stuck |
|---|---|---|---|---|---|
| 71, used in tuning | 11 | 0.13; 0.001 | 4.0 | 0.96 | 1; 0; 31; 10 |
| 7401 | 8 | 0.11; 0.001 | 4.5 | 1.08 | 0; 0; 4; 1 |

Beside the published run of 0.4.0, the outage's p99 is longer, and the peak of control traffic has risen from 690 to about 1,000 kB/s a node.

## 2d13335f: a thousand daemons

The builds ran in turn under `CASES=site DURATION=80 scripts/bench-fleet`. The first run of 0.4.0 was invalid, as the VM waited for its host.

| | 0.4.0 | 2d13335f |
|---|---|---|
| flaps | 8,072, 0, 0 | 10, 0, 0 |
| lost, % | 0.24, 0.03, 0.06 | 0.07, 0.03, 0.04 |
| outage p99, s | 5.9, 1.8, 1.9 | 2.4, 1.9, 2.2 |
| converged after, s | 30, 13, 13 | 15, 15, 15 |
| broken | flapping, Repair and Locality; Locality; none | flapping and Locality; none; Locality |

## d0a2f3c9: simulated networks

The search's figures are in the manual. Repair fails on seeds 15102939, 15109128 and 15117586, as in 0.4.0; none was traced. Routes swing in 12 networks, against 14.

| seeds 9101 to 9120 | 0.4.0 | d0a2f3c9 |
|---|---|---|
| `bursts`: networks that break a verdict | 6, all by flapping | 5: 4 by flapping, and 2 by stuck flows |
| Gbit lost in all | 50.9 | 50.5 |
| `shared-fate`: networks that break a verdict | 0 | 0 |
| Gbit lost in all | 31.3 | 31.3 |

## e865ad91: the check of all promises

`scripts/check-promises` ran on seeds 510 to 512, on ten cores each. All three runs were valid. Seed 511 held all 24 checks. The others held 23, as a game on a full tunnel missed its limit, which was not traced.
Three earlier runs of d0a2f3c9 missed it too. They were invalid, as simulations beside them left the daemons short of processor time.
