# Traffic that died while its tunnel looked sound

Each fault was reproduced on real daemons of 723cb1e in namespaces, on a machine that was busy with other work. Figures are of single runs unless a count is given.

## A high class starved the hellos

One TCP flow with TOS 0x10 crossed a line of 20 Mbit/s with `pfifo_fast`. Datagrams took its DSCP and hellos had none. In 40 s the tunnel went down 3 times,
an unmarked ping lost 94%, and 2,967 overtaken datagrams were refused as replays. A path that drops one class was a second fault of the same default, since hellos and padding have no class and see nothing.

Copying is now off by default. For those who turn it on, we weighed these. Only the last was built.

| option | why not |
|---|---|
| give hellos a high class | No class is highest everywhere: `pfifo_fast` ignores CS6, and a router may favour EF alone. Unmarked data would still starve. |
| give hellos the class of most traffic | A path that drops that class would take the tunnel down for all. |
| stop copying once the tunnel is in trouble | The tunnel is suspended after 0.2 s, which is sooner than that verdict. |
| unmark single packets over an allowance | Marked packets would overtake unmarked ones of their own flow. |
| **unmark a whole class that overruns half the capacity** | |

The tunnel then stayed up, and the ping lost none of 385, at a mean of 1.4 ms against 1.5 ms without copying. With copying on, a thin flow of a class that the path drops is still lost.

## A path that marks everything as congested

The receiver counted a datagram as arrived, and then dropped it for its mark. So the sender saw no loss, and pings lost 100%. Such a datagram now does not count, and nor does marked padding, or the tunnel
would pass its tests and take the traffic back. Pings then lost 0.8% of 40 s. The core needed no change, as it already asks of any loss whether our own load explains it.

## Junk that bears a peer's address

Cookies began at 1,000 messages a second, but a peer's address had a budget of 10. With 900 a second, a restarted peer took 18.5 to 19.6 s to join, five times. It now takes 0.2 s, as without junk.

The first version gave each address two budgets, with and without a cookie. In virtual time 31 of 150 pairs were still not joined in 10 s, and those that we looked at had round trips of about a second or more.
The library takes a cookie only for the last message that it made. Learning the round trip from late cookies left 26. The flooded end was still calling faster than the round trip, as the answers
that would have told it were refused, and each call made the other end forget its cookie. Answers now have a third budget, which junk cannot spend without guessing an index. None of 3,000 pairs failed.

## Size probes

A search for a limit sent up to 20 kB at a time on each link, with no bound for the node. All links now share 24 kB/s, in the order in which their tests fell due, so that the first searches finish
instead of all crawling. To fit, a search tries the coarse sizes once in each round and leaves the exact size to a later test. That took four tunnels at once from 2.6 s to 1.6 s, in virtual time.

We considered six misses in place of twelve where no tiny probe was lost, and left it. A policer that drops half of the large packets and no tiny ones would pass for a narrow path in one test of 64.
The price of the bound shows when all tunnels turn narrow together: the last of 16 has its limit after 14 s, or 26 s if they are holes. One tunnel takes 0.8 s.

## A key withdrawn too soon

A peer kept a link through a reload only if the key in use was still listed. With 2 s between the last two steps of a change of key, a tunnel went down in the fourth rotation.
Any shared key now keeps the link, and the withdrawn key's session serves for 10 s more. Refusing such a reload was the other way, but it would have made a fleet's files depend on timing.

A queue of 2.6 kB dropped the tiny probe at the end of every burst, so no try counted and the limit was never found. Each round of a search now begins with a bare try and one smaller size.
In virtual time a limit behind such a queue is found within 3 s, and the times without one are as before.

## Cookie replies

Each junk handshake over its budget got a cookie, to whatever source it bore. The node now sends 2,000 a second to its peers' addresses and 2,000 to all others. One shared bound would let strangers use up the peers' share.
