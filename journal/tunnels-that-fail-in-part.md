# A limit on size, lost batches and a dead IP version (bugs 1168, 1169, 1174 and 1178)

## A long path of narrow tunnels (1168)

A tunnel is tested only at sizes that it sends, and a flow reaches it only once the tunnel before has begun to cut. A verdict takes twelve misses, which at 8,000 bytes also outlast the budget's burst. So six relays took 14 s.

| option | why not |
|---|---|
| test idle tunnels at the node's MTU | Every idle tunnel would pay for ever, and a relay does not know its senders' MTU. |
| cut jumbo datagrams until they are proven | It loses nothing, but does not help a long path that is a little under 1,500. |
| cut any size from its first miss | A full queue drops large probes too, and pieces would then add to an overload. |
| cut a new size from its first miss | The limit is then a guess, and `neap peers` names a tunnel for one lost probe. |
| **cut a size that is new to the tunnel after three misses** | chosen |

A hop now costs a round trip and at most two turns of 150 ms, and the verdicts run side by side. With six relays the gap was 0.8 to 2.1 s in three runs, and TCP then had 87 Mbit/s of the 93 that a wide path gives.

## A card that loses batches (1169)

Batching stopped only on `EIO`. Turning it off on any loss would cost every lossy tunnel its speed, and comparing loss with and without is noisy. So a batch is probed like a size, but only on a tunnel that sends batches and loses packets. A card that loses only batches of many kilobytes is not found. Behind such a card TCP had 86 to 88 Mbit/s in three runs, as much as without the fault.

## The other addresses of a name (1178 and 1174)

A lost peer was called by handshakes, 750 ms apart, in turn on the old path, from a spare port and at its other address. Meanwhile the hellos that still came one way kept drawing the tunnel back.

Scouts already proved a path both ways under the tunnel's own keys, and 0.4.1 answers them. They now go to a name's other addresses too, and three answers in a row that beat the present path move the tunnel. Any answer beats a link that is down. One rule then keeps an end on a path that it has chosen, in place of two for the other kinds of scout.

Racing a scout against one on the present path would need no clock. But our own queue would then make the other address look faster, and the load would follow it back and forth. So a scout must beat the link's least round trip.

In virtual time, 300 one-way failures on 100 seeds were each repaired within 4 s. Real daemons with 20 ms over IPv4 and 140 ms over IPv6 ended at 21 ms in three runs, and in three more where the fast path was cut for 8 s.

Two faults showed later on real daemons, with addresses at round trips of 40 and 20 ms. The peer read a scout only at its next timer, so that gain was taken in two runs of seven within a minute; a scout now wakes it. And three answers said nothing of loss: the tunnel moved to an address that lost 10% each way, and stayed. Going back once the link shows loss was not built, as an end that sees no loss would move again, and both would need a memory of each address. So the path must answer 256 scouts in a row first, and each failure doubles the wait.

A move for speed is not yet kept from lifting a hold: the core sees a path that has become shorter.
