# Fewer cores for the same packets

**Problem.** Edge hosts sell their cores. A relay was to forward a million packets a second of 60 to 300 bytes on a third fewer cores than
723cb1e, encrypted or not. Games beside a BBR flow were to wait 0.45 ms again, and that flow was to be twice as fast as through the better rival.

## The first five changes

These are 2fb4285 to da16ad1. `scripts/bench-forwarding` on 32 idle cores, three alternating runs each:

| | 723cb1e | da16ad1 | f282650 |
|---|---|---|---|
| the relay's cores, encrypted, 60 to 300 bytes | 4.43, 4.37, 3.93 | 4.45, 4.81, 4.49 | |
| unencrypted, 60 to 300 bytes | 7.0 each time, and 3 to 8% lost | 6.26, 6.47, 6.52 | 1.0, and 98% lost |
| unencrypted, 100 bytes | 7.0 each time, and 1% lost | 2.44, 2.79, 3.00 | 1.0, and 1 to 6% lost |
| p99 round trip beside direct BBR, µs | 620, 827, 668 | 789, 771, 826 | |
| direct BBR, Gbit/s | 9.7, 9.0, 8.3 | 8.1, 9.2, 10.0 | |
| relayed | 9.0, 9.5, 7.2 | 7.4, 8.2, 9.2 | |

wireguard-go had 4.7 Gbit/s direct and 3.75 relayed. So only packets of one size had met their aim.
