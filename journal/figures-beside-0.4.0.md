# The figures of dd9e228c beside 0.4.0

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
