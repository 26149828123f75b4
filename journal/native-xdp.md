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
