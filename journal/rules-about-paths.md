# Rules about paths: metered tunnels and allowed sites in the core

A premium line that was 1 ms faster took a whole backup, and nothing could keep replication inside a region. [The design](../docs/design/rules.md) describes what was built. The options below were weighed by reasoning, and only the chosen ones were built, so the others have no numbers.

## Where the default rule lives

Nearly all traffic is `overflow`, and must be repaired within 2 s at no extra cost. So the vector itself prices metered tunnels.

| price | why not |
|---|---|
| a last resort, 30 s | a drain would not move traffic onto a metered line, and four such hops would count as a failed path |
| that of a shunned tunnel, 15 s | the core waits for shunning to end, and two such hops would be a last resort |
| a second or so, counted as delay | margins and "twice as slow" scale with delay, so Locality would be lost among metered paths |
| **3.75 s, as a digit of its own** | it tells apart only three tunnels, and loss of under 25% never outweighs it. A smaller digit would be mistaken for the price of heavy loss |

## Paths for the other rules

| question | chosen | not chosen |
|---|---|---|
| one route for each rule, or one for all | one, since the hold and the owners' offers are for a destination | separate routes could each change once a minute |
| a first packet | held while the control thread searches, in the same turn | a tree for each rule, kept in advance, costs a search for every rule at every change of the map, and still lacks the tunnels to a group's leaves |
| stale link numbers | the header names the nodes ahead, so a path is used at once | probing each path first costs a round trip, and leaves a gap while a notice is lost |
| the planner | each flow's search runs on its rule's graph, built when first asked for | a filter in each search gets the bound on last resorts wrong, and must be repeated for copies, tests and dark paths |

## What went wrong on the way

- A home took its costs from the map, its probe brought a worse report, and the same path was dropped and adopted again without end, in one instant. Steps now take the reported costs, and a rule searches at most every 10 ms.
- A hole that only a report had shown was adopted again, and then endured for good: 88 s dark in one of 450 seeds.
- Just after a start the map lacks tunnels, so first packets were dropped as forbidden. They now wait for up to 1.5 s while the map grows.
- The simulator counted dropped packets as sent, so the vector's path seemed dark every 4 s. That was over half of the first search's failures.
- Only `tidewell-faults` showed two flaps. When a time's home became a detour, its flows on the vector followed unasked. And a home that failed with no flow on it was replaced by a change that nothing excused.
- Bug 1555: a node lists no tunnels behind its restart gate, and searched its own map by that list. After a crash beside a silent peer its bound flows waited 3 s longer than others. A node with rules now lays out its own tunnels without the list.

## Figures

All are of a development build on a busy machine, one run each.

| what | result |
|---|---|
| no rules: six scenarios, and 40 seeds each of `peak`, `leaves` and `protected` | the same reports as 3171795c, byte for byte |
| family `rules`, seeds 1000 to 1599, before the mends of the hole and the two flaps | no packet out of bounds. 20 of the 450 seeds outside `peak` break a verdict, two of them `rules`; so do 53 of the 150 of `peak`, where about a third do without rules |
| real daemons, five backups on a line of 10 Mbit/s | the metered line beside it carries 2 kbit/s |
| real daemons, encrypted, 16 Mbit/s of UDP and a backup on that line | loss ends within a second. The metered line carries 8.3 Mbit/s, and nothing 37 s after the overload |
| real daemons, a bound flow's relay is killed or its tunnel cut | dark for at most 0.27 s |
| `tidewell-faults` with a tenth of rules, seeds 901 to 903, before the two flaps were mended | no packet out of bounds, and outages of at most 1.0 s. They have 3, 4 and 9 flaps among 40,000 flows, and 903 has two stuck flows. Those two, and at least two of the flaps, are on routes without a rule |
| the first 80 s of 901 and 902, after that | no verdict breaks, where there had been four flaps. The whole runs were not repeated |

## The judge and found tunnels

The judge's changes for found tunnels (9b474a10) were read again. Without `possible` every tunnel is open from the start and there are no openings, so each changed function reduces to what it was, and no verdict can differ.

## The mechanism in 0.5.0

The design page had these details until it was cut down to what an operator sees.

### Homes

A rule's **home** is a detour that is to its flows what the vector's path is to others. The first packet for a destination is held while the control thread searches the rule's map, which takes no round trip unless the destination is a group's leaf whose tunnels must be fetched. A home lasts for a minute after its last use. A rule's first home is no change of the route.

Beyond that a route is one thing for all its rules, with one hold, one set of detours and one planner, which searches each flow's own map. The table gives each rule only the paths, tests and copies that it allows. That is checked in one place, whatever the planner did.

`never` and `within` make a packet **bound**. Its header names the nodes ahead, and a relay drops it rather than fall back on the vector. So the ingress does all repair. When a tunnel's owner reports its failure, or the map loses it, the rule gets the best allowed path at once, whatever the hold and with no claim for room. If there is none, packets are dropped, and the search is repeated whenever the map gains a tunnel.

### Who pays for room

| flow | takes more metered tunnels than its shortest path has | leaves them |
|---|---|---|
| `overflow` or a time, and not bulk | when its tunnel overflows and no other path has room, even up to the brim. The price counts in its harm, so flows with an unmetered way round leave first. New flows also start on such a detour while the other paths are full | when its hold allows and a cheaper path grants room |
| `failure`, and TCP or QUIC that takes a hundredth of a tunnel on its route | never | when its hold allows, with or without room |
| copies | never | |

An overflowing tunnel sheds down to 87%, so a little more than the strict excess is paid for.

A metered tunnel gets a train only for traffic that is on it or has claimed room on it. An idle one carries hellos, routes and a packet of padding now and then.
