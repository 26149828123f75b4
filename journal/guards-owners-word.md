# A guard goes only on its owner's word (bugs 280 to 283, 287, 270, 38, 326 to 331)

**The problem.** Three leaks were found in an hour by a model that had not written the code: a twin id (280), an eviction at 1,024 prefixes (281) and a VRF (282).
Each lifted a guard on an inference. Reading the code for every such place gave this list. Those from 326 on were found by reading, and then shown by a test.

| bug | what lifted a guard | now |
|---|---|---|
| 280 | any record with the owner's id that lacked the prefix | each prefix is held in the name of an owner |
| 326 | a standby's withdrawal, once the dead gateway's record had expired | an expired record leaves its claims |
| 327 | a gateway that started with no state and a table that was not filled yet | its token is new, so it withdraws nothing |
| 328 | over 1,024 lost prefixes for one node, at the sender or the receiver, or a million in all | the sender keeps them in its digest, and the receiver merges them |
| 329 | a day without the route | no timer; `neap forget` on the gateway |
| 330 | a static route that went with its next-hop object | it is lost, as with its interface |
| 281 | a new route that sorted before one in use | what is in use ranks first, and what a reload crowds out is lost |
| 282, 331 | an address in a VRF, with `noprefixroute`, or whose route was moved to another table | a network counts only if the main table leads there |

What may still lift one: the owner's record, this host's `accept`, `protect` and `neap forget`, and the host's own route to the network.
The rule is `Guards::hear` in `packet/src/directory/guards.rs`. The sender's half is `kernel/subnets/listing.rs`. Both are pure, and have property tests.

## Who the owner is
These were weighed on paper, and only the last was built.

| option | why not |
|---|---|
| Lift nothing while the duplicate-id alarm is up | The alarm takes 10 s, and reaches only some nodes. A replaced machine raises none. |
| Lift only what a record names as withdrawn | 0.3.0 names nothing, and its relays would drop the list. A receiver may have been away for any time, so the list has no bound. |
| The name | A copied configuration has it too, and a renaming would leave guards for good. |
| A random token in `state_dir` | A copied disk has it too, and relays of 0.3.0 drop it. |
| The token, and the name or any one address | A tester cloned a gateway that had an anycast address. The clone passed for it, and 970 of 1,000 pings for the LAN left in the clear (bug 396). |
| The token, and the name or all the addresses; the name where a token is lacking | Chosen. It costs 10 bytes in each part of a record. A node that is renamed and renumbered at once keeps its old guards until `neap forget`. |

A first draft let a prefix pass to whoever had last announced it under the id. A twin with a copied `announce` would then lift the guard when its operator corrected that line.
So it passes only to what looks like the same node with a new disk or a new name.

Nothing can tell apart two nodes with the same id and name if one has no token, or has a copy of the other's. Nor does a state file that is restored from a backup know of later routes.

## A lack of room
Refusing new prefixes would turn one node's churn into a black hole for others, and keeping every guard has no bound. So the closest guards are merged into wider ones.
That refuses some addresses that nobody announced, between those that were. In the test, 20,000 containers that come and go never take over 3,072 guards.

## The limit of 1,024 stays
0.3.0 drops a longer record whole, so the rest would need a message of its own, which its relays do not pass on. A node behind one would hold a short record under the
right edition, and never ask again. And each change sends the whole record to every node: 17 kB now, and 280 kB at 16,384. Raising it needs records that travel as differences. That is not cheap.

## The black holes
- **283.** With `nexthop_compat_mode=0` a route names only its object. The mirror now reads the objects and follows their notices. The packet comes to the hub twice, as in bug 20, and not 32 times.
- **287.** A name's answer inside a live network was doubted only if the peer had been heard elsewhere. It is now doubted unless the peer was last heard just there. It also no longer counts as a possible address, which kept a new node from ever accepting the network.
- **270.** Counting routes cannot tell a full table from an exchange point's. Looking up a fixed sample can: 221 addresses for IPv4, and the root name servers for IPv6. It costs the same whatever the table's size, and so can run each second.
  The thresholds rest on general knowledge of what is announced, and were not tried on a real table.
- **38.** A crowded digest kept the guards of withdrawn addresses, and without the timer a digest stays crowded for longer. The record now names the last 256 withdrawn prefixes that its digest hides. They travel in parts of their own at offset 0, which 0.3.0 takes for a fresh start of the record. Most records have none.
- **24 stays.** A daemon without state finds guards in the kernel, and not their owners. Lifting one because some record names it as withdrawn looked like a fix. But a prefix that has moved from one gateway to another is in the first one's list, and would lose its guard until the second was heard. Its test now asks that the guard stays until `neap forget`.

## What it costs
A retired node's guards now outlast its standby's withdrawal, and what a routing daemon retires stays refused, until `neap forget`. One test had asked for the opposite, and now asks for this.
A gateway reads the next-hop objects with each read of its tables, and a change of address costs one more dump of IPv4 routes.
