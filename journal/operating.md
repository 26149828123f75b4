# Changing and questioning a running daemon

## A reload is all or nothing

The control thread must not touch the disk, and a half-applied file is worse than a refused one. So the kernel thread reads
the file, does all that can fail (the key, the UDP port, the device's addresses, with a way back), and only then hands
over the new configuration, by the slot that already carries the host's state. No new queue was needed.

A key that needs a restart could be skipped with a warning while the rest applies. Then the file would no longer say what
runs, and the surprise would come at the next reboot. The whole reload is refused instead.

## The path in `neap why`

- Asking each node over the overlay needs a network service on every node, and fails when the overlay does. Not built.
- The survey that moves of traffic use already walks the path. Chosen. Its price: it stops at an overloaded tunnel, which
  is when one most wants to see further, and the answer takes a round trip.

A survey's hops had only the sum of their costs. Adding distance and queue to each hop looked like two bytes, but the
worst Sight, 64 hops of 16 bytes, would then pass the 1,100 bytes of a segment and block a relay's outbox. They travel
behind the hops instead, and not at all past 32.

No design gets a path across an ocean within 100 ms. So `why` first prints what the node knows by itself.

## Commands on a busy machine

Questions were answered at the end of a turn of the control loop, and that loop stands still while forwarding is behind. Publishing
a snapshot for the socket's thread would remove every wait, but costs an idle daemon work for answers that nobody reads, and shows a hung daemon as
well. Now questions that only read are answered before each turn and during that standstill, so they wait for one turn at most.

## A drain over a restart

It is kept in the state file, which is otherwise only a hint and written lazily. `neap drain && reboot` needs it on disk first, so the
client's own thread writes and syncs the file; the kernel thread could be waiting for the routing lock. Once the file could take a node out
of transit, a cloned disk became harmful, so the file now names its node.

## Metrics

The official client library writes OpenMetrics and has no server, while every figure is already in `status` and `peers`.
A table and a few lines of formatting make the classic text format from those two answers, so a new counter needs no code.
The listener shares the control socket's thread: a daemon gains no thread until someone scrapes it.

## The watchdog and the change log

Both could block the control thread: a datagram to a busy systemd, a write to a slow disk. The watchdog is fed by the
socket's thread, and only after the control thread has answered it. The change log has a thread of its own, if there is a
log at all. The kernel thread could have written it, but waits for the routing lock for seconds at a time.

## Ids in a fleet

- From the order in the inventory: a removal renumbers all that follow.
- From a hash of the name: 900 names in 65,535 ids give about six collisions.
- Written by hand: safe, but the tool is there to spare that. Allowed.
- Kept in a file beside the inventory, as a lock file is. Chosen. Losing that file would renumber the fleet silently, so
  the command refuses if it is missing and existing configurations would get other ids.

## What trying it as a user found

The quick start passed from the package and failed after `cargo install`, because only the package made `/etc/neap`.

## Nine thousand destinations

`cargo bench -p neap --bench destinations` showed one thing worse than proportional: learning took 736 ms of CPU for 9,000 destinations and 44 for 900.
The forwarding threads get a copy of the prefix table, which was made every 20 ms for as long as records arrived. A persistent trie would make copies
free, but every packet's lookup slower. Instead the wait grows with the network, unless a node was lost or found. That gave 483 and 38 ms in the next run, and 361 to 668 for 9,000 in six later
ones on a busier machine. What is left has a flat profile, and over half of it is the kernel adding 36,000 routes.
