# The history

## The problem

An operator who was asked about last night had three sources. `neap why` had a route's last eight changes, in memory, with next hops only. The log is rate-limited to a few lines, and leaves repairs out.
`change_log` is complete, but is off by default, unbounded, all ids, and silent about measurements. When a tunnel went from 35 to 120 ms, the only trace was "a faster path had room".

## Where the paths come from

A distance vector knows a next hop and a metric, and an operator wants the nodes. These were weighed, and only the last was built.

| option | for | against |
|---|---|---|
| next hops only | exact and free | "from lon to par" does not say which ocean crossing was left |
| trace each change | exact for the new path | the old path is gone by then, so every route would need tracing all the time. A failure would send hundreds of probes from each node, just when control traffic matters |
| work it out from the map | no packets; the map of a second ago still has the old path | the map is a hint: it lags, and a held route need not be the shortest |

The map's weakness has a cheap check. The neighbour announced a metric, and the path on the map has a length. A path is named only if they agree within a sixteenth, plus 80 µs a hop for the two dead bands.
Otherwise the entry has the next hop and `...`. Two paths of nearly equal length can still be mistaken for each other, and the manual says what the nodes are.

A search lays out every tunnel, and a failure needs one for each neighbour involved, so it runs on the history's thread. The control thread takes a snapshot once a second, which is one pointer for each node.
A new path is looked up two seconds after the change, when the map has followed. That is why entries show late.

## Steps

The first design had only tunnel steps. But the tunnel that steps is seldom on the node where the complaint arises. So a route keeps its last steady metric, and an entry says both that and what it had become:
`52.81 ms, then 137.78 ms`. A route whose metric steps under an unchanged next hop gets an entry too, which also catches a reroute further on.

A level moves only at a step, so a slow drift adds up to one. A reading must be away twice, and come to rest, or one ramp of a smoothed value would be three steps.
Levels began at the first reading, which would hide a capacity found in the tunnel's first second. Now capacity starts as unknown, and loss at zero.

## Bounds

One ring of entries would be bounded, but at 900 nodes one failure changes hundreds of idle routes, and those would push out the tunnel's entry that explains them. A storm would push out the night before.
So there are three classes, each with two files of 4 MiB and a token bucket: 1,000 at once, then one in 5 s. A route's entry is about 350 bytes, so a full file is some 12,000 entries, or 15 hours of unbroken storm.
What is left out is counted in an entry. The price is that a long storm is only sampled.

JSON lines were chosen over a database or a binary ring: `jq` reads them when the daemon is down, a torn line costs only itself, and the size needs no index. Nothing is synced, so a power cut can lose the last half minute.

## A sick disk

The control thread only does `try_send`, of at most eight batches. A write that fails is cut back to the last whole line, stays in memory, is served from there, and is tried again every 5 s.
A write that hangs holds the lock, so readers give up after 2 s, and so does a daemon that is stopping. `tests/operate/history.rs` has each on running daemons: a full tmpfs, a pipe that nobody reads, and 5,000 drains.

## Directions

With one-way metrics, a step from 35 to 120 ms in one direction showed as one from 35 to 78. Levels on the two estimates would also step whenever a clock is set or a network first shows a skew, when nothing has happened to the tunnel.
So the round trip still decides what is a step, and the estimates, read two seconds later, say whose it was.

On six real daemons, a step both ways showed as `delay from 35.23 ms to 120.14 ms`. One way it was `delay out from 35.14 ms to 120.20 ms`, and `back` at the other end. Where other tunnels are lopsided too, the estimate carries
the clocks' offset: 24 to 109 ms. In that network the inferred paths followed each direction, with `lon > nyc > chi` out and `nyc > ams > lon > fra` back.

Using it on 30 daemons found two more faults. A misspelt name looked like a quiet night, and the start of an overload showed as 34% of the tunnel's own loss.

In 20 s of 46,000 drains the files grew by 112 kB and memory by 0.7 MB, and no ping from the node was lost. A cut with the disk full was repaired with one ping lost.
