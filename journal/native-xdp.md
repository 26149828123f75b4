# Relaying in the driver, in place of AF_XDP

**Problem.** A gateway at peak relays 5 million packets a second. `tc` runs only after the host has built a socket buffer for each frame, which is most of its cost. [AF_XDP](af-xdp.md) doubled the daemon's rate, but took the packets from the kernel's relay, could not attach above an MTU of about 3,500, and left a driver's `EINVAL` unexplained (bug 1173).

## One source

The stage that takes hop messages is compiled a second time with `--cfg xdp`. A constant picks the helper in `kernel::Packet`, and removes what only runs and interfaces need. XDP relays only from a built-in tunnel onto one, and passes all else on to `tc`. So it needs no code for control packets, pieces or interfaces, and a card that refuses it loses nothing.

## Order between XDP and `tc`

A frame that XDP passes on waits for GRO before `tc` sees it, and the daemon may report meanwhile that it has caught up. These designs were argued, and only the last was built.

| design | why not |
|---|---|
| XDP notes diversions as `tc` does | the daemon's report can end one whose packet is still in the driver |
| the same, with a margin of time | a flow with shorter gaps than the margin stays with the daemon for a second, and is then reordered |
| XDP relays nothing from a link until `tc` has seen all that it passed | at saturation GRO always holds a link's last frame, so the link never comes back |
| both count the frames | one that is dropped between them puts the counts out of step for good |
| **each flow has the hop counter of its last passed frame, and each link that of the last that `tc` saw** | It needs no clock, and a wrong guess heals with the next frame. One flow that alone saturates a core may stay with `tc` until it pauses |

## Where XDP may send

A driver drops a redirected frame in silence if it cannot send it, as a veth does whose peer has no GRO. The kernel's `netdev` family tells that for each device, so the daemon asks every second, where AF_XDP sent probes both ways. Loss that the hellos show still takes a tunnel off XDP. It is no longer compared with the socket's, since a lossy tunnel loses nothing more by `tc`.

## Deleting AF_XDP

It was 2,500 lines, with a second BPF program in hand-written instructions, and hooks in each turn of the forwarding threads. It still doubled the relay of a fleet that does not seal, which now gets more by sealing. At the ends it gained a fifth. `"send"` now means off, as it promised to attach no program.

## Loading the relay

Real ends need about ten times the relay's time for a packet, so the earlier benchmark measured them. Replayed messages are refused, and a rig without daemons would leave out the hub's hellos and meters. So `hub_load` borrows each real neighbour's keys and counters from the memory that it shares with its kernel, as its relay would. The hub is an unchanged daemon. Three things went wrong on the way.

- A TAP device makes raw frames only if it does not block. Otherwise the hub pays for copying each socket buffer.
- On Linux 6.18 a veth takes XDP's frames only if its GRO is turned on while it is up. Every packet was lost.
- **Without `bandwidth` the hub did not settle.** A load that rises past a tunnel's known capacity is put through the flow queue, which closes the tunnel to the kernel. The daemon then holds the rate down, the tunnel opens, and the rate surges again. The kernel relayed 56 to 98%, and the hub made 100 to 270 thousand a second. With a `bandwidth` it relays 100%. This is not mended. The core would have to count the kernel's packets while a pace is `UNHINDERED`.

## The program's time

Each figure is the median of 400,000 calls of `BPF_PROG_TEST_RUN` on a busy EPYC of 3.2 GHz, with 60 to 300 bytes inside. About 200 ns of it is the call's own.

| ns | XDP | `tc` |
|---|---|---|
| every access by a helper | 1,120 | 1,370 |
| the headers and the checksum read and written where they lie, and no division | 900 | 1,100 |
| counting before the packet is written, so that no atomic addition waits for those writes | 900 | 1,100 |

The last needs a packet from another core's cache to show, and was not measured by itself. SipHash's 72 rounds take 320 ns of what is left. BPF has no rotation, so a round is 32 instructions, and that is the floor for this format. SipHash-1-3 would save a third of it, and was not tried, as the format was reviewed with 2-4.

Reading in place first took Linux 6.12's verifier from 215,000 steps to 674,000 for a run, so only a single message is summed that way. That kernel also refuses a subtraction of pointers in 32 bits, which 7.3 allows.

## The result

[The figures](figures-before-0.5.0.md#relaying-in-the-kernel) miss the aims: XDP relays 1.15 times what the kernel forwards where 1.8 was wanted, and `tc` 0.54 times where 0.8 was. A packet takes 1,790 ns of the hub's core, against the 700 that the program takes by itself. The one profile is of a disturbed run, and gives the program half to two thirds of the driver's thread. So it runs at about half its speed on packets and counters that come from other cores' caches. It reads the whole payload for the checksum, which the kernel's forwarding and the prototype never touch. That is my guess at the gap, and it was not tested. The next steps would be to measure that with the sum left out, and to split the hub's core among the program, the meters of senders and the hellos.
