# Data that is read after a goodbye (bug 703)

On an overloaded host, some orderly restarts lost the node's last packets, which a neighbour counted as stale.

## The cause

Logging each such drop showed the old epoch's tag, and a kernel timestamp 15 to 125 ms **before** the goodbye. So the 5 ms of head start were not at fault.
Outside an epoch an interface's datagrams are multicast, and that includes the goodbye. Multicast takes the first receive queue, and data takes its tunnel's.
A neighbour that is behind can read the goodbye first, and end the epoch.

## Options

| option | verdict |
|---|---|
| a longer head start | not built: every restart would wait, and no time is enough |
| deliver late data, but never relay it | not built: packets for a node beyond were lost too |
| send the goodbye by unicast alone | not built: 6485eab's goodbye and the next daemon's greeting would still overtake |
| judge data by the epoch in which it reached the host | chosen |

The chosen rule admits only what a prompt reader would have: the same link and tag, an arrival no later than the epoch's end, and an age of at most a second. It applies only
to a neighbour that said it may stop. The packet is routed by the present table, so the trail and the restart gate apply as ever.

## Runs

The test of a restart on a square, with 22 to 24 networks on four cores:

| build | runs | lost behind the goodbye | lost towards the restarting node |
|---|---|---|---|
| before, with the logging | 204 | 12 | 1 |
| after | 185 | 0 | 4 |
| after, again | 187 | 0 | 3 |
| side by side, rule off | 146 | 1 | 0 |
| side by side, rule on | 144 | 0 | 0 |

In virtual time, a neighbour that reads data 20 ms late lost 14 packets, and now loses none. A first form of that test also kept data 400 ms behind the hellos for the whole run.
That still lost packets. In the one run examined, the sender took the lag for loss and paced the tunnel, and nothing was stale. The test now stalls once, until the next epoch.

## Still open

Six of the losses towards the restarting node came in two groups of three, each at one moment in separate networks. The new daemon counted stale drops. In the second group it took
1 to 1.7 s to bring its tunnels up, so a stall of the whole host is the guess. None was seen without the rule, so a part of the rule in them is not excluded.
The other two, one before and one after, show no drop at any running daemon. The old one may have given up waiting for the pause. Data that the network itself delivers after
the goodbye's effect is still dropped.

A stop also left data unread, which would show as no drop. That is [partly mended](tests-of-known-issues.md#data-unread-at-the-exit-bug-805).

The new daemon's stale drops were later shown in virtual time, and mended with [bug 675](bugs/bug-675-long-turns-in-a-restart.md).
