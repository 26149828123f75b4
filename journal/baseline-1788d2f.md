# What the core of 1788d2f scores under the new judge

These are the figures to beat. Each row is one run of `neap-lab sim` on a reference scenario with its own seed. The core is exactly 1788d2f's, with buckets
and `moves/`. The simulator and the judge are those of 16b0cd7, the last before detours. Runs are deterministic.

## To rerun it

```sh
git worktree add --detach ../baseline 16b0cd7 && cd ../baseline
git rm -rq crates/core crates/daemon crates/packet
git checkout 1788d2f -- crates/core crates/daemon crates/packet
sed -i '/roles: None,/d' crates/sim/src/host.rs     # a field of records that came later
cargo build --release -p neap-lab
target/release/neap-lab sim SCENARIO --report REPORT
```

`tidewell-day` takes about 35 minutes of CPU, the other large ones 2 to 14.

## Verdicts

No run has a revisit, a table loop or an unrouted pair.

| scenario | broken | `flaps` | `wire_flaps` | `slow_flows` | `slow_share`, % | `stuck_flows` | flows hit | outage p99, max, s |
|---|---|---|---|---|---|---|---|---|
| `black-hole` | Repair | 0 | 0 | 0 | 47.7 | 0 | 10 | 274.58, 274.58 |
| `black-hole-bulk` | Repair, Locality | 0 | 0 | 3 | 96.6 | 0 | 3 | 280.00, 280.00 |
| `copies` |  | 0 | 0 | 0 | 0.863 | 0 | 0 |  |
| `cross-traffic` | herding | 0 | 0 | 0 | 44.6 | 100 | 0 |  |
| `elephant` |  | 0 | 0 | 0 | 1.07 | 0 | 0 |  |
| `funnel` |  | 0 | 0 | 0 | 0.000746 | 0 | 0 |  |
| `funnel-sessions` | herding | 0 | 0 | 0 | 0.242 | 11 | 0 |  |
| `herd` |  | 0 | 0 | 0 | 0.359 | 0 | 3,000 | 0.23, 0.23 |
| `herd-sessions` | flapping, herding | 3 | 0 | 0 | 0.614 | 77 | 200 | 0.25, 0.25 |
| `herd-small` | flapping | 3 | 0 | 0 | 0.41 | 0 | 200 | 0.25, 0.25 |
| `idle-leaf` | flapping | 2 | 2 | 0 | 0.00877 | 0 | 0 |  |
| `locality` |  | 0 | 0 | 0 | 0.0725 | 0 | 0 |  |
| `loss-after-a-move` |  | 0 | 0 | 0 | 2.67 | 0 | 0 |  |
| `policer` | herding | 0 | 0 | 0 | 30.8 | 30 | 0 |  |
| `port-flood` |  | 0 | 0 | 0 | 0 | 0 | 0 |  |
| `ramp` | herding | 0 | 0 | 0 | 22.4 | 168 | 0 |  |
| `replicas` |  | 0 | 0 | 0 | 0 | 0 | 0 |  |
| `rough` |  | 0 | 0 | 0 | 0.332 | 0 | 40 | 1.38, 1.38 |
| `shared-uplink` | Locality, herding | 0 | 0 | 30 | 32.1 | 49 | 0 |  |
| `size-hole` | Repair | 0 | 0 | 0 | 46.7 | 0 | 10 | 272.40, 272.40 |
| `slow-relay` | Locality | 0 | 0 | 20 | 100 | 0 | 0 |  |
| `small-churn` | flapping | 3 | 2 | 0 | 8.98 | 0 | 9,538 | 2.32, 3.12 |
| `small-faults` |  | 0 | 0 | 0 | 0.169 | 0 | 1,488 | 0.72, 0.72 |
| `small-peak` |  | 0 | 0 | 0 | 0 | 0 | 0 |  |
| `small-quiet` |  | 0 | 0 | 0 | 0 | 0 | 0 |  |
| `small-skew` |  | 0 | 0 | 0 | 0 | 0 | 0 |  |
| `tidewell-churn` | flapping | 754 | 40 | 0 | 0.0495 | 0 | 30,372 | 0.31, 1.72 |
| `tidewell-day` | flapping, herding | 9,243,063 | 3,615 | 0 | 0.2 | 1 | 11,406 | 0.30, 0.51 |
| `tidewell-faults` | flapping | 919,114 | 400 | 0 | 0.0306 | 0 | 16,221 | 0.30, 1.02 |
| `tidewell-heavy` |  | 0 | 0 | 0 | <0.0001 | 0 | 0 |  |
| `tidewell-peak` |  | 0 | 0 | 0 | 0 | 0 | 0 |  |
| `tidewell-quiet` |  | 0 | 0 | 0 | 0 | 0 | 0 |  |
| `tidewell-sessions` |  | 0 | 0 | 0 | 0.217 | 0 | 0 |  |
| `tidewell-skew` |  | 0 | 0 | 0 | <0.0001 | 0 | 0 |  |

That judge also reports an `early_transit` of 4 in `small-churn`. This was its own error, since corrected (`judge.md`), and no other run has any. It also did not yet let a lost
route keep its last path, so a few of the flaps under churn may be excused today.

## Figures

Excess, loss, moves, control and bulk are for the last minute, and "overall" is from 30 s on. Calm counts from the last change of load, so it means nothing where flows come and go.
`black-hole-bulk` has no excess because nothing arrives.

| scenario | p99, ms | ideal p99 | loss, % | overall p99 | overall loss, % | lost, Gbit | calm, s | moves | control, kB/s | bulk, Mbit/s |
|---|---|---|---|---|---|---|---|---|---|---|
| `black-hole` | 20.0 | 0.0 | 0 | 20.0 | 32.8 | 0.619 | 0.0 | 1 | 2.0 |  |
| `black-hole-bulk` | 0.0 | 0.0 | 100 | 0.0 | 100 | 0.00028 | never | 0 | 1.2 |  |
| `copies` | 0.0 | 0.0 | 0 | 0.0 | 0 | 0.000321 | 1.8 | 0 | 4.0 | 373 |
| `cross-traffic` | 160.0 | 20.0 | 7.6 | 160.0 | 7.09 | 1.3 | never | 1 | 2.7 |  |
| `elephant` | 6.0 | 6.0 | 0 | 6.0 | 0 | 3.28 | 3.0 | 0 | 4.2 |  |
| `funnel` | 2.2 | 2.6 | 0 | 2.5 | 0.00443 | 2.54 | 3.2 | 0 | 4.1 |  |
| `funnel-sessions` | 24.2 | 3.6 | 0.127 | 14.7 | 0.0631 | 5.1 | 0.0 | 196 | 6.3 |  |
| `herd` | 9.1 | 9.2 | 0 | 9.2 | 0.303 | 2.45 | 3.5 | 0 | 9.9 |  |
| `herd-sessions` | 10.0 | 9.1 | 0 | 33.2 | 0.887 | 7.18 | 0.0 | 6 | 8.1 |  |
| `herd-small` | 9.1 | 9.1 | 0 | 10.0 | 0.336 | 2.72 | 3.0 | 0 | 6.3 |  |
| `idle-leaf` | 6.8 | 6.0 | 0.0171 | 6.0 | 0.0203 | 0.0256 | 21.9 | 0 | 2.3 |  |
| `locality` | 0.0 | 0.0 | 0 | 0.0 | 0 | 0 | 0.0 | 0 | 0.9 |  |
| `loss-after-a-move` | 20.0 | 0.0 | 13.5 | 20.0 | 6.99 | 0.0455 | 45.5 | 1 | 2.1 |  |
| `policer` | 20.0 | 20.0 | 0 | 60.0 | 9.82 | 0.574 | 292.0 | 0 | 2.7 |  |
| `port-flood` | 66.5 | 0.0 | 58.9 | 66.5 | 58.9 | 0.639 | never | 0 | 2.1 |  |
| `ramp` | 60.0 | 3.6 | 1.66 | 60.4 | 1.71 | 0.0831 | 0.0 | 1 | 2.8 |  |
| `replicas` | 2.2 | 0.0 | 0 | 3.5 | 0 | 0 | 0.0 | 0 | 6.7 | 559 |
| `rough` | 14.0 | 13.8 | 0.0167 | 14.0 | 0.229 | 0.115 | never | 0 | 2.6 |  |
| `shared-uplink` | 135.9 | 16.8 | 3.01 | 109.0 | 3.28 | 0.396 | never | 2 | 3.5 |  |
| `size-hole` | 19.9 | 0.0 | 0 | 19.9 | 32.8 | 0.619 | 0.0 | 1 | 2.0 |  |
| `slow-relay` | 28.1 | 0.0 | 0 | 28.1 | 0 | 0 | 0.0 | 0 | 1.3 |  |
| `small-churn` | 263.2 | 0.0 | 2.54 | 261.1 | 4.5 | 1.74 | 0.0 | 3,533 | 21.8 |  |
| `small-faults` | 1.3 | 0.0 | 0.134 | 6.0 | 0.164 | 1.61 | 0.0 | 282 | 3.3 |  |
| `small-peak` | 1.0 | 0.8 | 0 | 1.0 | 0 | 0.926 | 2.8 | 0 | 3.4 |  |
| `small-quiet` | 0.7 | 0.0 | 0 | 0.7 | 0 | 0 | 0.0 | 0 | 2.7 |  |
| `small-skew` | 50.3 | 0.0 | 0 | 50.3 | 0 | 0 | 0.0 | 0 | 2.7 |  |
| `tidewell-churn` | 1.4 | 0.0 | 0.0606 | 2.3 | 0.0975 | 1.93 | 0.0 | 22,009 | 13.3 |  |
| `tidewell-day` | 8.4 | 4.1 | 0.0339 | 7.2 | 0.0417 | 24.9 | 0.0 | 16,599 | 58.6 |  |
| `tidewell-faults` | 3.9 | 1.4 | 0.129 | 3.1 | 0.0737 | 78.3 | 0.0 | 16,798 | 24.6 |  |
| `tidewell-heavy` | 11.6 | 8.6 | 0 | 13.8 | 0 | 528 | 8.7 | 313 | 28.9 |  |
| `tidewell-peak` | 1.6 | 1.4 | 0 | 2.3 | 0 | 50.4 | 5.5 | 18 | 10.8 |  |
| `tidewell-quiet` | 1.2 | 0.0 | 0 | 1.2 | 0 | 0 | 0.0 | 0 | 7.9 |  |
| `tidewell-sessions` | 7.5 | 1.3 | 0.00298 | 8.7 | 0.00244 | 54.3 | 0.0 | 5,098 | 29.4 |  |
| `tidewell-skew` | 36.3 | 5.8 | 0 | 36.4 | 0 | 55.2 | 6.2 | 20 | 10.6 |  |

## What the old judge did not see

- Any event lifts the hold of every route at the nodes that hear of it. Few of those flaps show on the wire: `tidewell-day` has 9.2 million in the tables and 3,615 on the wire.
- Traffic returns into a black hole, so its outage lasts as long as the hole.
- Sessions, cross traffic, a policer, a shared uplink and a ramp all leave flows in a full queue beside room.
- `elephant --law rfc9616`, with a flow of 1 kbit/s added every 12 s, loses 54%. The old judge passed it. This one finds 42 flaps, 420 slow flows and 424 stuck ones.

On seeds 0 to 1,499 of the search, as drawn at 7506c65, 316 schedules fail: 229 on herding, 68 on flapping, 42 on Repair and 38 on Locality.
