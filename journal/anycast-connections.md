# Keeping anycast connections with their node

The ingress chose one node for an address, and every change of that choice reset all connections. A restart made two such changes, as a stopping node is drained first.

| option | verdict |
|---|---|
| Hash flows over the announcers | It gives up the nearest node. Not built. |
| Keep the choice through a short absence | It mends restarts only, and new connections wait too. Not built. |
| The server passes on packets of connections that it does not know | It needs the kernel's sockets on the packet's path and a second trail, and nobody is there to do it during a restart. Not built. |
| Use the table of flows | It forgets after 10 s, and a database connection is idle for hours. Not built. |
| **A table of connections at the ingress, only for addresses that have had two nodes** | Chosen. Other traffic pays nothing, and the servers need not be upgraded. |

Networks are left out. Their gateways lead to the same hosts, so waiting 5 s for a lost one would only slow a standby that takes over in a tenth of a second.

## Connections that were never noted

A connection that began while the address had one node is not in the table. A TCP packet without SYN is not new, and the table of flows knows UDP of the last 10 s, so both go to that node.

The first version took "that node" to be whichever was heard of first. For an ingress that has just started without a saved state that is chance, and idle connections to the nearest node,
which used to outlast its restart, would have been reset. For the first 8 s the guess now follows the choice.

Saving every connection as it starts would write to the disk all day. Only those that are not at the chosen node need saving, and that set grows only when the choice changes.
But then an unlisted connection means "at the chosen node", and the unnoted ones at another are lost. The run below found that, as 35 of 36.
A clean stop now lists everything and names both nodes. A kill still loses those connections.

The first rule for a full table forgot whatever would expire soonest. Abandoned TCP connections, which last a day, would then have pushed out every new one within a sweep. Now the more numerous kind gives way.

## Waiting for them to end

The drained node could keep the same table. But the usual case is a lone server that gets a second one and is then drained, and it would miss exactly its idle connections.
The kernel's list of sockets has those. What is forwarded to a container has no socket here, so 5 s without a packet are asked for too.

## Figures

Three real daemons on encrypted tunnels, with round trips of 4 and 50 ms to the two servers. After each of nine steps a client opened a busy TCP connection, an idle one, a UDP stream and a download with `curl`.
The steps were: the far node alone, the near one's start, a drain, an undrain, and five restarts with 3 s of absence, by SIGTERM and SIGKILL, of the servers' daemons and the client's. One run each:

| build | of 36, stayed with their node to the end |
|---|---|
| 723cb1e | 19 |
| this | 35 |
| this, with servers of 723cb1e | 35 |
| this, with the client's daemon stopped cleanly both times | 36 |

The one that is lost is the idle connection from before the second node, at the kill of the client's daemon. The longest wait of a busy connection was 4.2 s.

Looking a connection up costs a packet for an anycast address 360 to 470 more instructions at the ingress in bursts, which is 16 to 28% of its work there, and up to 80 more at the egress.

## A kill of the client's daemon

After a kill, an unlisted connection is either idle from before the second node, or has started since the last save. They are at different nodes.

| option | verdict |
|---|---|
| Save every new connection | It writes to the disk all day. Not built. |
| List the host's sockets when an address gets its second node | It misses what the host forwards for a LAN. Not built. |
| Send to one node, and to the other if that resets | It must swallow resets on the packet's path. Not built. |
| **Mirror the table in a file in memory, which the keeper holds** | Chosen. It costs a system call when a connection starts, opens, closes and is forgotten, and 32 bytes for each. |

The list is then complete after any end, so an unlisted connection is an old one. A test on real daemons keeps such a connection through two kills. The run of 36 was not repeated.
