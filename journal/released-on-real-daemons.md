# What 1788d2f scores on real daemons, on an unkind underlay

These are the figures to beat. The lab and the judge are those of 2d3bde7. The daemon is 1788d2f with one change, taken from 2d3bde7: its change log names the next hops, which the judge needs to excuse a change.

    neap-lab run SCENARIO --neap OLD --report FILE

Each is one run at full scale and length. All eleven ran side by side on a busy 32-core VM, and all were valid. Daemons waited for a core 2 to 30% of the time, so a few
milliseconds of excess are the machine's. Loss and excess are from 30 s on. After each slash is the simulator of 2d3bde7, whose routing is that of 1788d2f.

| scenario | loss, % | p99 excess, ms | Gbit lost | broken on real daemons |
|---|---|---|---|---|
| `black-hole` | 32.8 / 32.8 | 21 / 20 | 0.62 / 0.62 | repair: 269 s until a lasting path |
| `black-hole-bulk` | 45.9 / 100 | 6 / 0 | 0.00 / 0.00 | repair: 259 s |
| `size-hole` | 32.8 / 32.8 | 21 / 20 | 0.62 / 0.62 | repair: 272 s |
| `loss-after-a-move` | 7.4 / 7.0 | 82 / 20 | 0.05 / 0.05 | nothing, though it is calm only after 45 s |
| `slow-relay` | 0 / 0 | 74 / 28 | 0 / 0 | locality: all 20 flows |
| `idle-leaf` | 0 / 0 | 19 / 6 | 0.03 / 0.03 | flapping: 1 flap |
| `cross-traffic` | 7.8 / 7.1 | 197 / 130 | 1.47 / 1.30 | herding: all 100 flows stuck |
| `policer` | 19.9 / 9.8 | 100 / 30 | 1.18 / 0.57 | herding: all 30 |
| `shared-uplink` | 9.5 / 3.3 | 167 / 100 | 1.11 / 0.40 | herding: 56 of 60; locality: 22 |
| `ramp` | 4.4 / 1.7 | 86 / 30 | 0.22 / 0.08 | herding: 101 of 230 |
| `port-flood` | 58.7 / 58.9 | 115 / 36 | 0.64 / 0.64 | repair: single flows of the flood get nothing through for up to 23 s |

## Where the two differ
- The simulator's flows are fluid, so it gives a throttled relay's mean delay and the lab each packet's.
- `policer`, `shared-uplink` and `ramp` lose two to three times as much on real daemons. We guessed at headers: the lab's probes have 250 or 500 bytes there, to which Neap adds 12 to 24%, and the simulator
  adds none to a flow that names no size. But with `--packet-bytes 1280` they lost 16.6, 8.6 and 9.6%, so headers explain little. The cause is not known.

## Making the lab show these faults
- **Small probes hide a size hole.** Outages are timed with 72-byte probes, and the regular ones shrink to pay for them. Both would pass a limit of 400 bytes. So a flow that a `max_bytes` may stop sends only
  full-size probes. We did not try the least size that is still dropped, since the daemon's headers are unknown to the lab, and a daemon may learn from the sizes that it loses.
- **Data among encrypted packets.** The wiretap already opens each message, so `data_loss` uses the same first byte as on a plain tunnel. Telling them by size would have been closer to a real firewall, but
  would drop large control packets and pass small probes, which is what `max_bytes` is for.
- **A throttle is signals, not a control group.** Signals need no privilege, and keep the scenario's phase. A real quota stops a daemon only once it has used its time, which a light one never does.
