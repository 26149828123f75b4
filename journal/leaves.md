# Leaves

Every node had a route to every server, and every server in its map. On `world-1000` with its servers marked `transit = false`, a gateway heard 70,201 updates, and each server's restart cost every node 9,000 searched tunnels.
All figures are of the simulator, with one run each, from the report's `sim.work`. "Before" is the routing of 0.3.0 with the counters added. Other work on detours landed between the two builds, so the gains in loss and delay are not all of this change.

## Options

| option | verdict |
|---|---|
| each relay picks a leaf's best gateway from the map | on paper: two relays that pick differently loop, and holds make that last |
| the ingress names a gateway in the packet | on paper: free of loops, but changes the header, probes, admission and the judge, and only the ingress can repair |
| a leaf follows one home gateway | on paper: that gateway's death moves and darkens traffic that never crossed it, which is a flap |
| **a group is one destination, which all its gateways originate** | built. Its path is a member's own, less the last hop. Forwarding and the judge are unchanged. A split site falls back on a route for each leaf |
| a leaf is told promptly only of routes that it uses | built and removed: "Tell a leaf promptly only of the routes that it uses", and "Tell a leaf of every route again" |

The last, on top of groups, took a leaf's updates for the site's death from 525 to 278 and its route changes from 239 to 141. A gateway's death went from 40 to 37, restarts stayed at 234, and the map's work did not change.

## Figures

| the mean node | 1,000, before | 1,000 | 5,000 |
|---|---|---|---|
| gateway: updates in all | 70,201 | 16,142 (23%) | 107,297 |
| gateway: after time 0 | 43,835 | 7,361 (17%) | 28,353 |
| gateway: the start alone | 26,366 | 8,781 (33%) | 78,944 |
| gateway: the site's death | 8,902 | 1,584 (18%) | 9,321 |
| leaf, one server's restart: updates; tunnels heard; searched | 21; 299; 9,248 | 4.3; 3.6; 18 | 4.6; 5.1; 21 |
| leaf, a gateway's death | 217; 2,640; 58,561 | 34; 1,292; 6,924 | 245; 3,324; 65,727 |
| leaf, the site's death | 2,364; 5,340; 105,614 | 493; 3,027; 8,200 | 2,329; 17,629; 137,410 |
| lost, % | 0.176 | 0.129 | 0.114 |
| last minute's p99 (ideal), ms | 5.95 (2.18) | 2.90 (2.18) | 3.69 (2.38) |
| outage p99, s | 0.76 | 0.33 | 1.38 |
| converged, s | 1.45 | 2.55 | 3.67 |

These are of the first build with groups. A member in a list counts as an update. `world-5000` was not run without groups. With them it had 18 flaps and 1,084 stuck flows.

A leaf's work for a far server's restart no longer grows with the network. For a far gateway's or site's death it still does, because a leaf holds the relays' whole map and lays it out again after each change.
Only searching at the gateway, or mending the graph in place, would end that.

`world-5000` took 24 GB by time 0. With records shared between routers, and arrays that grow by an eighth, it took 16.4 GB at 8 s. Next largest are `Dest`, at 128 bytes for every node, the graph and the lists.

## Costs

- The first detour to a new destination needs that leaf's list, which takes a round trip. With every flow starting at once on three networks of 300, the first second lost 1.0, 2.2 and 3.2% before, and 4.2, 6.0 and 4.9% with groups.
  Letting the negotiation wait for the list, and reading the flows sooner, gave 3.2, 5.6 and 4.2%.
- The search's family `leaves` fails 48 of 3,000 seeds, and 47 of another 2,000, with no loop or early transit. Its rate without groups was not measured.
- Without leaves, 300 seeds of the search gave the same verdicts. A full segment holds five bytes less.

## Wrong guesses

- Ten seconds before a leaf counts in a new group broke Repair, since a restarted gateway does not know the old group. It is two now.
- A leaf that joins two parts of the network saw only one part's members. Only that leaf can tell, so it asks for the group to be opened.
- A stopping leaf's own drain made it leave its group, and each restart flooded the network.
- Bug 495: a group that was open for a slow way between its gateways closed every 150 s, since the evidence went when it opened. Only short, sound tunnels now join gateways.
  That left chains of short tunnels. Running the same test on all former members was rejected on paper: while the group is open, its metrics cover only each gateway's own leaves, and the vector takes short cuts that a closed group lacks.
  So a gateway remembers the members that it found too far, and measures the way to them in the map, by gateways alone. One that restarts forgets them, which may cost one more closing.
- Bug 496: sites that came to share a number stayed open for good. They now part after 80 s.
- Bug 470: as a group closed, a leaf elsewhere changed its route to a member twice, 23 s apart in the test. A leaf announces nothing, so its relay retired a route that it was held to. It now asks for that route each second.
  Having every relay with leaves wait a whole hold was rejected on paper, since it keeps all such routes a minute longer.
  In seeds 10677, 11570 and 12732 of `leaves`, a leaf lost the route for 4 to 72 ms, while its other gateways' routes were unfeasible. A leaf now takes such a route at once, as no cycle can pass through it.
  Those seeds fail only on an earlier build, so a unit test shows this part.

## A gateway that is cut off (bug 497)

A gateway that had lost both a leaf and the other gateways dropped that leaf's packets until the group opened. That took 2 s, because a dead gateway seems cut off too.
But a dead one says nothing. So a gateway now says in its list that it has lost a gateway and a member, and a live gateway on the other side opens the group at once.
Opening whenever two live gateways are cut off was rejected on paper: every brief cut, or false alarm on a busy host, would flood the network with the site's leaves.

The first build still needed 226 ms to open, because a gateway's list came by the very tunnel that had failed, and subscriptions moved only with hellos. These now move at once.

| whole nodes in virtual time, one run each: the last loss, s | before | after | without groups |
|---|---|---|---|
| the tunnel between the gateways is cut | 2.35 | 0.30 | 0.23 |
| it loses 60% one way and 30% the other | 4.85 | 2.85 | 1.91 |

With bugs 470, 495 and 497 mended, seeds 10000 to 10399 of `leaves` break a promise 5 times, against 6 before.
On seeds 0 to 999, Repair went from 2 to 1, bounded flapping from 3 to 4, Locality from 13 to 12, and no herding from 12 to 13.

## Locality in the family `leaves`

It fails twice as often as in the plain family, and groups do not explain that. Seeds 0 to 999 break it 12 times with groups, 10 times in the same build with no leaf joining one, and 6 times under 0.3.0.
Eight networks that failed here and not under 0.3.0 were each drawn eight more times. They failed 17 times with groups, 16 without, and 8 under 0.3.0, which was judged by its own judge.
So something else has probably changed since that release. Seed 827 shows it best, with 4, 3 and 0 failures. [Its cause](deferred-paths-and-paced-loss.md) has been mended.

## Open

- The lossy case is still a second slower than without groups. The cause was not looked for.
