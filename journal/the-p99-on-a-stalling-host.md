# Why `neap sla` gives too low a p99 on a host that stalls

A Claude model's checks of 0.5.0 found minutes whose p99 was 13 to 17% under the client's, and one of 4.3 ms for 7.5. All were on a stalling machine.

In virtual time, one node of a 20 ms line was stopped for a twentieth of the time. These are the p99s in ms, the receiver's first:

| stalls of | at the sender | at the relay | at the far end |
|---|---|---|---|
| 5 ms | 25.0; **20.1** | 25.0; 24.8 | 25.0; 24.8 |
| 15 ms | 31.6; **20.1** | 32.3; 32.5 | 32.6; 32.5 |
| 40 ms | 51.6; **38.4** | 50.6; 50.7 | 51.6; 51.7 |
| 90 ms | 90.6; **78.8** | 90.6; 91.1 | 90.6; 91.1 |

So only the sender's stalls are missed, which would explain the checks' figures. The TUN device gives a packet no time. The daemon dates a wait there by the datagrams that arrived meanwhile, and a short stall has none.

It is not fixed. The kernel would have to stamp the packets as they enter the device, by a BPF program there. `so_are_those_of_the_sender` is the expected failure.
