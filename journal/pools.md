# Servers that join by a token

## The problem

Used as an autoscaler would, a fleet needed the signing key and an edit of the policy for each new server. Ids were never given out twice, so a /24 ran out after 255 replacements. A pool must give ids out, and take them back, with no central server. It must go on with one of two gateways dead. And no node may accept two holders of an id, whatever is partitioned, paused, or restarted with an old or empty disk.

## Who gives out an id

Only the last of these was built. The others failed on paper, so they have no figures.

| design | why not |
|---|---|
| A majority of the gateways grants leases | Two gateways, one dead, is the usual site on a bad day. It has no majority |
| Any gateway gives out any id, and the later wins | It is safe at each node, but every partition makes duplicates, and each costs a server its address |
| Blocks alone, and an id is used again only once every gateway confirms its silence | It is the only one in which two servers never even believe in one id. But one dead gateway stops all reuse, and a gateway that restarts beside it can give out nothing, as no disk shows whether it is old. Waiting for `gone_after` instead proves nothing while any gateway may carry a member |
| **Blocks, and the later generation wins at every node** | |

The safety of the last rests on one comparison in `Roll::hear`, which needs no timer, disk or quorum. Blocks, the inquiry after a start and the order of reuse only make it rare that the comparison has a loser. So a mistake in those costs a server a restart, and not a wrong delivery.

It has no leases. A member with a route is heard by every node, and one without a tunnel shows its seat again.

The price is address space. So that the others can fill the pool without any one gateway, each has `size / (gateways - 1)` ids, which is twice `size` in all for two. Blocks never move, as a gateway with an older policy would go on using its own.

## Who signs

The first sketch had the policy name one key for a pool, and the token hold it. Then all of a pool's tokens are one secret, which cannot expire or be revoked alone. Listing each token's key would make `neap invite` need `neap apply`. So the policy's signer signs each token's key instead.

The second had only the token sign, and the member state its own id and generation. Then any member could take another's id by naming a greater generation. And a gateway with an empty disk could not tell an old member from a thief with an expired token. A signature of the gateway mends both. Gateways have only X25519 keys, hence XEdDSA, whose signatures an ordinary Ed25519 verifier checks. The other way was a second key in every node's line of the directory.

## What a gateway asks after a start

At first it was to learn only from members' records and calls. That misses exactly the member that matters, which is paused and has no route. Asking only the other gateways would block a fleet whose second gateway has never started. Every node has a roll anyway, for sealing, so neighbours are witnesses too.

## Wrong guesses

- **"The record's flag is all that leaving needs."** The last two seconds of each sender's packets were then never reported, and showed in `neap sla` as unknown, with a possible gap of 4.2 s. Now senders drop the member when they hear the flag, and it stays until it has reported their blocks.
- **"The history needs nothing."** It names a node some seconds after an event, and so blamed the next holder for its predecessor's going. It also grew by 0.7 MB in 1,000 replacements. Joins and leaves are now no entries.
- **"Only a server with a seat gets the policy."** A member whose gateway was revoked lost its seat, was therefore not told of the revocation, and went back to the revoked gateway for another. Anyone who has had a seat may now fetch it.
- **"Visits are fast enough."** A node answered 100 a second, 20 at once, and kept 64. A hundred servers needed three each, and the last reached the far site after 5.5 and 6.4 s in two runs. With 300 a second at a gateway, one visit for both questions, and 1 s instead of 2 for a dead gateway, it was 4.5 to 4.9 s in three. Those ran on four cores of a busy machine, and the three changes were not measured apart. The test's own polling became lighter too, and took a reset for an answer, which the host's own seal can send. With a real connection, and on a busier machine, the worst was 7.8 to 13.8 s. It lay about 4 s behind the median in three of four runs, which suggests a timer: a stalled fetch holds a member up for 5 s, and a sealing call can rest for 4.
- **"A member's key can stay until the next holder's record comes."** That holder's first call is faster than its record, so each replacement counted as a forged handshake at the far node. The key now goes when its member does.
- **A member waited 3 s at each start** for its dead gateway to say which policy it holds. It has just compared policies with a live one, so it now waits 0.1 s.
- **"The slowest of 100 joins wait for a stalled fetch, or for sealing's rest."** Neither showed in timelines of each server. All had a tunnel within 3.3 s, and the last then waited up to 3.4 s for a key. Their first call had outrun their record, and the far node dropped 63 to 202 such calls a run. A call is repeated later by the caller's lateness, which is seconds for a daemon that has just started on a full host. Repeating sooner would bring back the pile of handshakes that this rule prevents, so the callee now keeps the call until the key comes. In alternate runs with a UDP echo as the probe, the worst on four cores was 6.3, 6.3 and 6.2 s before, and 3.5, 3.7 and 4.2 s after. On seven it was 6.4, 5.3, 2.7 and 4.3 s before, and 2.8, 2.5, 2.8 and 2.5 s after. Those hosts had permanent ARP entries, and the machine a load of 85 to 170.

## The seeded test

`policies/pools/seeded.rs` plays 200 faults against whole nodes, in a pool of two with a `gone_after` of 4 s. It judges only by which server's packets each node has delivered. It fails if it never sees two servers run with one id, since it would then show nothing. It passed on the seeds 0 to 40. With the comparison of generations taken out, it saw a duplicate delivered on two of four seeds, the default among them.
