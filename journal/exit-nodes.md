# Exit nodes, refused prefixes, and a gateway beside a full table

All were found by running 723cb1e under its defaults. Figures are from namespaces on a shared 32-core VM, one run each.

## An exit node's route

It went into the main table at metric 2,048, so it lost to almost any host's own default route, while `neap why` said "in use". Over built-in tunnels it was refused, as it covers their endpoints.

| option | verdict |
|---|---|
| A lower metric, or two halves, in the main table | It takes the tunnels' datagrams too, and SSH to the host. Not built. |
| A table of its own, with a `throw` route for each endpoint | All the host's traffic to a peer's address would leave in the clear, and whoever can rewrite the source of a peer's datagrams chooses that address. Used only with an operator's `table`, where the rules are not ours to write. |
| A rule that passes the daemon's source port by | Spare ports come and go, and the socket that asks for a path's MTU has another. Not built. |
| A table of its own, and a mark on the daemon's sockets | No race and no exception by address. Chosen. |

With the mark alone, a strict reverse-path filter would drop the tunnels' datagrams, and answers to SSH would enter the overlay. Connection marks would mend both, but need a firewall. So a rule for each of the
host's other addresses sends what comes from it by the main table.

For IPv6 that rule leaked. When a lookup meets an `unreachable` route, the kernel picks a source from any interface and looks again. With a guard and such a rule, a UDP socket connected from the uplink's address.
A TCP connection has no port yet at that moment, and one that the host accepted has. So for IPv6 the rule matches only TCP with a port. For the same reason a client without an overlay address of an IP version gets only the guard.

`neap why` had reported only what the daemon would do. It now asks the kernel too, which also catches a longer route of the host's.

## A prefix that `may_announce` refuses

Refusing it dropped its guard. So taking a dead node out of the inventory sent its subnet's traffic by the default route, as did adding a subnet before every node had reloaded.
Guarding only what had once been accepted would have mended the first case alone. Now whatever passes `accept` and `protect` is guarded, whoever announces it. The price is that a slip in one node's `announce` refuses
the others' traffic for that prefix, where it would have taken their default route, until the slip is mended. A default route is the exception, unless it was in use: one slip would otherwise cut the whole fleet off the Internet.

## 500,000 routes

A dump counted as disturbed if anything in its table changed meanwhile, and a disturbed dump was repeated. Beside ten changes a second it never ended: 56% of a core, from one bounce of an unrelated interface on.
The kernel can filter a dump by table, protocol and interface, but not by prefix. So the daemon now reads only when a mirrored route may have gone without notice, at most 14 times for that, and rests 30 times as long as a read took.
The same case then showed 0%. The three changes were not measured apart.

## The state file

Only a drain was thought worth an `fsync`. On XFS a power cut then left an empty file, and no guards. Every write is now synced, on a thread of its own. `neap fleet` does the same, which takes 900 new files from 0.06 s to 1.3 s.
