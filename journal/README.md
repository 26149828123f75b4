# The journal

One file for each design decision: the problem, the options with their numbers, and the wrong guesses. Entries describe the code of their time. `docs/` describes today's.

## What shapes today's design

- [Detours chosen at the ingress](detours.md): next hops follow delay alone, and load is met by moving chosen flows to paths that have granted room.
- [The hold](hold-and-excuses.md): a route changes at most once a minute, unless something outside Neap excuses it.
- [Repair by ranks](repair-by-ranks.md): a neighbour lowers its label on request, so a repair seldom has to ask the destination.
- [Leaves](leaves.md): a site's servers share one route, so the vector grows only with the relays.
- [Pacing](pacing.md): a full tunnel's queue is kept in the daemon, where light flows can pass heavy ones.
- [Evidence has ranks](evidence-has-ranks.md): a short test cannot refute a limit that sustained traffic has met.
- [One verdict for a link](one-verdict.md): one module reads a tunnel's samples, and its pace, room and cost follow from that.
- [Crowds](crowds-and-marks.md): an ingress answers a full tunnel for many routes at once, so relief works at any size.
- [Checking paths from end to end](paths-end-to-end.md): the egress reports what has arrived, since a sound tunnel can still drop one flow.
- [Rules about paths](rules-about-paths.md): a flow with a rule is routed on a map that lacks what the rule forbids.
- [A restart that loses nothing](restarts.md): neighbours hold the packets, and a second process holds the device.
- [Owning the seal](owning-the-seal.md) and [declared ranges](declared-ranges.md): no flush and no announcement lets overlay traffic out.
- [Checks](checks.md): each says safe, unsafe or unknown, and a node that does not answer is never taken for safe.
- [The directory](the-directory.md): one signed file says who is in the fleet, and [pools](pools.md) let servers join without an edit to it.
- [Keys from end to end](keys-from-end-to-end.md): relays see only a header, so [the kernel can relay](relaying-in-the-kernel.md).
- [Found tunnels](found-tunnels.md): relays open the tunnels that save delay, the shortest first.
- [A node without I/O or a clock](node-without-io.md): whole nodes are tested in virtual time, and [one judge](judge.md) serves the simulator and real daemons.

[The bugs](bugs/README.md) have a folder of their own.

## Routing

- [Proving room before a move](proving-room.md)
- [Rules about paths: metered tunnels and allowed sites in the core](rules-about-paths.md)
- [Detours chosen at the ingress](detours.md)
- [Why shedding stalled, and what a change must finish](negotiation.md)
- [The hold, and what excuses a route from it](hold-and-excuses.md)
- [The hold yields to the underlay](the-hold-yields-to-the-underlay.md)
- [Repair without asking the destination](repair-by-ranks.md)
- [Spreading prefixes without a version number](records.md)
- [Asking the whole fleet](census.md)
- [The history](history.md)
- [Finding a cause on any hop](causes.md)
- [A safe drain](safe-drain.md)
- [Delay in each direction, without synchronised clocks](directions.md)
- [Readings, and an all-clear that rests on them](history-readings.md)
- [A site's death should change each route once](one-change-for-one-death.md)
- [Lost traffic does not wait, and doubt does not refuse it](relief-without-waiting.md)
- [A second fault, and many at once](second-faults.md)
- [Relief among many small senders](many-small-senders.md)
- [A trunk that was not relieved (bug 846)](a-trunk-that-is-not-relieved.md)
- [Relief at any size: crowds, against marks](crowds-and-marks.md)
- [Correcting a hasty placement](correcting-haste.md)
- [Two causes of the search's failures of Locality and Repair](deferred-paths-and-paced-loss.md)
- [Checking paths from end to end (bugs 298 and 161)](paths-end-to-end.md), and [one table of what to avoid](one-table-of-what-to-avoid.md)
- [Which rules of the ingress and the owner earn their place](rules-of-the-ingress.md)
- [Bug 1317: catching up by priority](catching-up-by-priority.md)
- [Classes](classes.md), and [who gets the short path](priority-and-the-short-path.md) (bugs 1160 and 1161)
- [Leaves](leaves.md)
- [Paths for protected flows](paths-for-protected-flows.md)
- [Delivering a protected packet once](protection-never-twice.md)
- [Repairing a sole path: a delayed copy, or parity](protection-on-a-sole-path.md)
- [Tenants](tenants.md), and why [only the two ends enforce them](tenants-at-the-ends.md)
- [What flows met: `neap sla`](sla.md)
- [A customer's month, from the whole fleet](the-fleets-sla.md)
- [Checks that are safe, unsafe or unknown](checks.md), with bugs 1151, 1153 to 1155, 1175, 1176 and 1220
- [A dead site's gateways are checked together](a-dead-sites-gateways.md)
- [The flaps that were left on `bursts`](flaps-left-on-bursts.md)
- [Gaps of protected flows](gaps-of-protected-flows.md)

## Links

- [Finding a dead neighbour in 0.2 s, on 12 kB/s](failure-detection.md)
- [Leaving a tunnel in 70 ms, when a wrong guess is a flap](suspect-links.md)
- [Control traffic, and the budget of the stream](control-traffic.md)
- [A slow node must not blame its neighbours](own-stalls.md)
- [A tunnel's own loss: evidence must be about data](holes-and-loss.md)
- [Spikes, jitter and slow hosts](steady-cost.md)
- [Capacity is what is left for us](capacity-left-for-us.md)
- [A capacity must be right the first time](capacity-on-first-asking.md)
- [Evidence has ranks](evidence-has-ranks.md)
- [One verdict for a link, and which of its rules pay](one-verdict.md)
- [What excuses a change within the hold (bug 1452)](what-excuses-a-change.md)
- [Games on a slow line](games-on-a-slow-line.md)
- [One record of relapses](relapses.md)
- [Pacing, and bulk TCP in the market](pacing.md)
- [False capacities on fast links](false-capacities-on-fast-links.md)
- [One model for a link: room and pace](room-and-pace.md)
- [Small shared ports, and queues that grow slowly](small-ports.md)
- [A route has one move, so the move must be whole](one-move.md)
- [Load that admission could not see](invisible-load.md)
- [Loss in bursts: count trials, and price only what is sure](loss-in-bursts.md)
- [Tunnels that keep going dark, and other faults of the loss model](dark-tunnels.md)

## The fleet

- [Pools: what is confirmed stays true](pools-confirm-what-is-stored.md)
- [The policy as the fleet's directory](the-directory.md): visits, changes, and revoked keys
- [Servers that join by a token](pools.md): generations, blocks, and why no disk is trusted
- [Tunnels that are found](found-tunnels.md): shortest first, taking turns, and Neap's own doing
- [Giving packets their rules about paths](rules-at-the-edge.md): names in the header, and shared prefixes
- [Two nodes behind NAT](two-nodes-behind-nat.md)
- [A fleet of two releases](mixed-fleet.md)
- [One signed policy](signed-policy.md)
- [The signed policy's last leaks](policy-leaks.md)

## Tunnels and keys

- [Keys from end to end](keys-from-end-to-end.md): no notices, restarts, and turning sealing on
- [Encrypting on several cores with an unchanged library](encryption.md)
- [Renewing session keys](rekeying.md)
- [Tunnels on real networks](real-networks.md)
- [Traffic that died while its tunnel looked sound](silent-losses.md): classes, marks, junk handshakes, size probes and keys
- [The sealed data path, and a lab that cannot read it](the-sealed-data-path.md)
- [AES-256-GCM for data](aes.md)
- [Hop messages](hop-messages.md)
- [A limit on size, lost batches and a dead IP version](tunnels-that-fail-in-part.md)

## Forwarding

- [The kernel's relay through a surge](kernel-relay-through-a-surge.md)
- [A tunnel's tests take the way that its data takes](tests-take-the-way-of-the-data.md)
- [The forwarding threads](forwarding.md)
- [The roofline of a hop](roofline.md): small packets, bundles and fast paced tunnels
- [Fewer cores for the same packets](fewer-cores.md)
- [The table of flows and senders](flow-table.md)
- [Forwarding on a host that is short of CPU](busy-hosts.md)
- [The extended data header](extended-header.md)
- [A header that is enough for a relay](a-header-for-relays.md)
- [Fast ends](fast-ends.md): joined UDP, longer batches, and why the egress stays as it is
- [The plane apart from its I/O](plane-and-back-ends.md)
- [A thread for each receive queue](a-thread-for-each-queue.md)
- [A starved hub loses its tunnels (bug 507)](a-starved-hub.md)
- [A large hub (bugs 273, 304 and 305)](a-large-hub.md)
- [AF_XDP and polling](af-xdp.md)
- [Relaying in the kernel](relaying-in-the-kernel.md)
- [A stand-in for a late host](a-stand-in-for-a-late-host.md)
- [A thousand sealed daemons](a-thousand-sealed-daemons.md)
- [Relaying in the driver, in place of AF_XDP](native-xdp.md)

## The host

- [An exit is chosen as a route is (bugs 1717 to 1721)](exits-are-held.md)
- [A range only adds protection (bugs 1700 to 1712)](ranges-only-add.md)
- [Keeping the host's own traffic and the overlay's apart](host-safety.md)
- [Leaks at a gateway, a device that persists, and whose a prefix is](leaks.md)
- [Which sources a node speaks for](sources.md), and many announcers of one prefix
- [Keeping anycast connections with their node](anycast-connections.md), and [asking who has one](anycast-asks.md)
- [Exit nodes, refused prefixes, and a gateway beside a full table](exit-nodes.md)
- [Declared ranges, and guards that no node can lift (bugs 1147 and 1148)](declared-ranges.md)
- [Clients measure their exits (bug 1150), and a standby yields a floating address (bug 1154)](measured-exits.md)
- [The host behind one door](host-door.md)
- [Right defaults: the MTU, TCP's segment size, the inventory and a full connection table](right-defaults.md)
- [The seal](seal.md)
- [Steering an exit's client by marks](steering-by-marks.md)
- [Sealing an exit's traffic](sealing-exits.md)
- [Owning the seal (bugs 1149, 1156 and 1157)](owning-the-seal.md)
- [Bypassing an exit is explicit](explicit-bypass.md)
- [How an exit knows that its clients have a way out](an-exits-way-out.md)
- [Leaks when another program flushes what Neap wrote (bug 640)](both-defences-down.md)
- [What the seal cannot tell apart](what-the-seal-cannot-tell.md)
- [The last leaks: swap, a stale seal, and a dead branch's lap](the-last-leaks.md)

## Restarts and operating

- [Why `neap sla` gives too low a p99 on a host that stalls](the-p99-on-a-stalling-host.md)
- [Who owes records](who-owes-records.md)
- [A restart that loses nothing](restarts.md)
- [Changing and questioning a running daemon](operating.md)
- [The restart gate on a late host (bug 480)](a-late-hosts-gate.md)
- [A dead peer at the restart gate (bugs 700 to 703)](a-dead-peer-at-the-gate.md)
- [Data that is read after a goodbye (bug 703)](data-behind-a-goodbye.md)
- [A new user's mistakes (bugs 825 and 826)](first-mistakes.md)
- [The last leads on answers and tunnels](leads-of-answers-and-tunnels.md)

## The code and the manual

- [Import circles, and where rival laws live](layout.md)
- [The program's size](program-size.md)
- [The node without I/O or a clock](node-without-io.md)
- [A manual in five parts](manual.md)
- [A newcomer follows the manual](a-newcomers-trial.md)
- [The known issues, by cause](known-issues-by-cause.md)

## Testing

- [One judge, and what it takes on trust](judge.md)
- [Severe breaches, and tests that do not rest on a seed](severe.md)
- [Model-checking and abusing the core](model-check.md)
- [What the simulator hands the core, and how it checks it](simulator-model.md)
- [Making the simulator fast](simulator-speed.md)
- [An unkind underlay in the tunnel model and the simulator](simulator-underlay.md)
- [Hosts and restless lines in the simulator](simulated-hosts.md)
- [Shapers, classes and picky faults in the simulator](simulator-at-peak.md)
- [What if this fails?](sweep.md)
- [Making and removing a thousand hosts](lab-sandbox.md)
- [Tests that failed by chance](chance-failures.md)
- [Shaping tunnels in user space](lab-shaper.md)
- [The cost of a hop in the lab](cost-of-a-hop.md)
- [One scenario on many machines](many-machines.md)
- [A test for each known issue](tests-of-known-issues.md)
- [The tests of whole nodes, on other seeds](whole-nodes-on-other-seeds.md)

## Runs

- [Independent checks on separate machines](independent-check.md)
- [One check of the grown system under faults](check-of-all-promises.md)
- [The features of 0.5.0, checked together](check-of-0.5.0.md), and [the promises that it started from](promises-of-0.5.0.md)
- [Real time gives way to a late control thread](real-time-gives-way.md)
- [The outside cases before 0.5.0](the-cases-before-0.5.0.md)
- [The package under systemd](package-under-systemd.md)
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
- [A site's death among a thousand daemons (bugs 76 and 211)](a-sites-death.md)
- [Headroom among a thousand daemons](a-thousand-daemons-headroom.md)
- [Where the time goes among 1,000 daemons](where-the-time-goes.md)
- [A benchmark of a gateway's real load](forwarding-benchmark.md)
- [The figures of 4e715d1, and others that the manual carried](figures-of-4e715d1.md)
- [Sites of leaves on real daemons](worlds-on-real-daemons.md)
- [The figures of 0.4.0 on real daemons](figures-of-0.4.0.md)
- [The figures of later builds beside 0.4.0](figures-beside-0.4.0.md)
- [The figures before 0.5.0 was timed](figures-before-0.5.0.md)
- [Every run behind the figures of 0.5.0](figures-of-0.5.0.md)
- [Why runs of a thousand daemons are invalid](a-thousand-daemons-late-shapers.md)

## Designs that were replaced

- [Breaking the feedback loop](damping.md)
- [A guard goes only on its owner's word (bugs 280 to 283, 287, 270, 38, 326 to 331)](guards-owners-word.md)
- [Hidden room, and who should have it](room.md)
- [The last hundredth of Locality](locality.md)
- [Learning a capacity, and doubting it](capacity.md)
