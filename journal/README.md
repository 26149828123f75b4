# The journal

One file for each design decision: the problem, the options with their numbers, and the wrong guesses. Entries describe the code of their time. `docs/` describes today's.

## Routing

- [Detours chosen at the ingress](detours.md)
- [Why shedding stalled, and what a change must finish](negotiation.md)
- [The hold, and what excuses a route from it](hold-and-excuses.md)
- [Repair without asking the destination](repair-by-ranks.md)
- [Spreading prefixes without a version number](records.md)
- [Asking the whole fleet](census.md)
- [The history](history.md)
- [Finding a cause on any hop](causes.md)
- [A safe drain](safe-drain.md)
- [Delay in each direction, without synchronised clocks](directions.md)

## Links

- [Finding a dead neighbour in 0.2 s, on 12 kB/s](failure-detection.md)
- [Leaving a tunnel in 70 ms, when a wrong guess is a flap](suspect-links.md)
- [Control traffic, and the budget of the stream](control-traffic.md)
- [A slow node must not blame its neighbours](own-stalls.md)
- [A tunnel's own loss: evidence must be about data](holes-and-loss.md)
- [Spikes, jitter and slow hosts](steady-cost.md)
- [Capacity is what is left for us](capacity-left-for-us.md)
- [A capacity must be right the first time](capacity-on-first-asking.md)
- [Pacing, and bulk TCP in the market](pacing.md)
- [False capacities on fast links](false-capacities-on-fast-links.md)
- [One model for a link: room and pace](room-and-pace.md)
- [Small shared ports, and queues that grow slowly](small-ports.md)
- [A route has one move, so the move must be whole](one-move.md)

## The daemon

- [The forwarding threads](forwarding.md)
- [The roofline of a hop](roofline.md): small packets, bundles and fast paced tunnels
- [Fewer cores for the same packets](fewer-cores.md)
- [The table of flows and senders](flow-table.md)
- [Forwarding on a host that is short of CPU](busy-hosts.md)
- [Encrypting on several cores with an unchanged library](encryption.md)
- [Renewing session keys](rekeying.md)
- [Tunnels on real networks](real-networks.md)
- [Traffic that died while its tunnel looked sound](silent-losses.md): classes, marks, junk handshakes, size probes and keys
- [Keeping the host's own traffic and the overlay's apart](host-safety.md)
- [Leaks at a gateway, a device that persists, and whose a prefix is](leaks.md)
- [Which sources a node speaks for](sources.md), and many announcers of one prefix
- [Keeping anycast connections with their node](anycast-connections.md)
- [Exit nodes, refused prefixes, and a gateway beside a full table](exit-nodes.md)
- [A restart that loses nothing](restarts.md)
- [A fleet of two releases](mixed-fleet.md)
- [Changing and questioning a running daemon](operating.md)
- [Import circles, and where rival laws live](layout.md)

## Testing

- [One judge, and what it takes on trust](judge.md)
- [Severe breaches, and tests that do not rest on a seed](severe.md)
- [Model-checking and abusing the core](model-check.md)
- [What the simulator hands the core, and how it checks it](simulator-model.md)
- [Making the simulator fast](simulator-speed.md)
- [An unkind underlay in the tunnel model and the simulator](simulator-underlay.md)
- [Hosts and restless lines in the simulator](simulated-hosts.md)
- [What if this fails?](sweep.md)
- [Making and removing a thousand hosts](lab-sandbox.md)
- [Tests that failed by chance](chance-failures.md)
- [Shaping tunnels in user space](lab-shaper.md)
- [The cost of a hop in the lab](cost-of-a-hop.md)
- [One scenario on many machines](many-machines.md)

## Runs

- [Independent checks on separate machines](independent-check.md)
- [Detours and capacity on real daemons](detours-on-real-daemons.md)
- [What the core of 1788d2f scores under the new judge](baseline-1788d2f.md)
- [What 1788d2f scores on real daemons, on an unkind underlay](released-on-real-daemons.md)
- [The figures of release 1788d2f](figures-of-1788d2f.md)
- [The figures of the first detours](figures-of-4f44d3f.md)
- [The figures before the last changes to capacity](figures-of-3880a48.md)
- [Checking the promises on separate machines](separate-machines.md)
- [Nine hundred daemons on one machine](nine-hundred-daemons.md)
- [Steady on a full machine](a-full-machine.md)
- [The herd on real daemons](real-herd.md)
- [Real daemons at real rates and size](real-rates-and-size.md)
- [The first working version](first-working.md)

## Designs that were replaced

- [Breaking the feedback loop](damping.md)
- [Hidden room, and who should have it](room.md)
- [The last hundredth of Locality](locality.md)
- [Learning a capacity, and doubting it](capacity.md)
