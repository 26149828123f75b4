# Asking the whole fleet

## The problem
With 900 nodes, "where is it full?" meant logging in to each. Every node holds a map of all tunnels, but only with costs: load is never flooded,
and that should stay so. The answer has to come within 2 s, cost nothing while nobody asks, and never get in routing's way.

## Options
| option | why not |
|---|---|
| capacity and load in the map's lists | not built. It costs all the time, and every change of load would cross 900 links |
| a trace probe for each tunnel | not built. 14,000 probes, in the queue that claims wait in; and nothing on a tunnel that is down |
| a notice for each node | the same queue as offers and releases. 200 kB of answers is a second of one link's budget |
| one page for each question, so that nothing is amplified | not built. A hub of 900 tunnels would take 24 round trips. An allowance for answers bounds the flood as well |
| **a message of its own, with its own queue** | chosen |

## Going last in a segment is not enough
The first idea was the map's own way: fill what is left of a segment. But answers then use up the window of 32 segments, and a repair waits for an
acknowledgement. On a chain with a tunnel of 200 ms, under a flood of answers, the longest of eight tries:

| | a probe, out and back | a retraction |
|---|---|---|
| no flood | 423 ms | 231 ms |
| last in a segment | 785 ms | 556 ms |
| also leaving a quarter of the window and 60 ms of each burst | no more than 2 ms over the first row | the same |

My first test of this passed with the reserve taken out. It used a tunnel of 40 ms, where the byte budget binds first and a wait is 5 ms at most.

## Nor may it wait for a quiet link
At first a census also waited until part-filled segments could go at once. On a link with a steady stream of probes that never comes. On 30 real daemons, in the first
second of an overload, 27 nodes once showed as not answering, and a test with a probe every 10 ms starved it for good. Now it also rides in segments that leave anyway, and the second wait is twice as long.
The same runs showed a node as not answering that had merely got its route back during the census, so such nodes are now asked at its end.

## Time
`cargo bench -p neap --bench census`: 901 real routers in virtual time, with 7,200 tunnels that have delay but no limit on their rate, and no cost of computing.

| asker | tunnels | with 36,000 flows |
|---|---|---|
| six ordinary nodes | 0.24 to 0.27 s | 0.42 s (one node) |
| a leaf behind one tunnel | 0.94 s | 2.06 s |

The control thread then spends 1 ms, and the client's thread 50 ms on 3.6 MB of JSON. Reading and printing that took the command 0.05 to 0.14 s.
On 900 real daemons over 18 virtual machines, under load and faults, `neap map --json` took 0.49 to 1.02 s in the 15 tries with every node up. The five with a node just dead took 0.57 to 2.43 s,
as it was waited for twice. The second wait now ends when no missing node has a route. That saves over 0.4 s on a test's chain, and has not been timed at 900.

While nobody asks there is no message and no timer: a core test watches a neighbour's link for one. On `small-quiet`, real daemons sent 2.3 kB/s each before and after a map, which cost each 0.8 kB once.

On 30 under load, asked from two nodes every 1.3 s through a kill, a pause, a cut and a restart, 102 answers in two runs took a median of
0.22 s. The slowest took 2.05 s, while the first traffic was overloading the tunnels, and 1.8 s at a kill or a pause. Nodes of 1788d2f cost both waits, 1.05 s and two round trips.

## Several tunnels between two nodes
Each end tells of its own direction, and the export must pair them. Pairing by delay fails for two providers of equal length, and a peer's name is each end's own. The epoch's two tags are known at both ends,
so their exclusive or is the key. Only such tunnels carry it.

In the judge a path was a list of nodes. It is now one of hops, each with its tunnel if that is known, so the witness and older change logs still give nodes alone. With two fifths of the tunnels doubled in
300 schedules of the search, 17 broke a promise against 13 as drawn: herding, two flaps and one slow flow, and no loop, slow repair or early transit.

## The page
A force layout of 60 sites piles Europe up, so sites go on a grid, in the order of two coordinates taken from delay. 900 nodes are 60 boxes of 15 marks, and
healthy lines are faint. No script is needed, so the page can forbid all of them. Tunnels to a dead node are left out of the colours, since each of its neighbours would turn red.
Looked at in Chromium: 30 and 900 real daemons, the bench's 901 routers, and 30 and 900 nodes with made-up trouble and with markup, escapes and 63 Ws for names.

Sites could have come from delay, but real ones lie under 2 ms apart. A key does it, and names stand in. At first a node without the key took the site of any node
named like it, which put `node1` in `node3`'s site. Now only one that gave no answer does.

## Large answers
The asker kept up to a million entries, and one node could send them all. Each tunnel that was down was then compared with all its sender's others, on every client's thread, and the page compared each node with every troubled tunnel of its site.
Now an answer is refused at once beyond what a node can have, both comparisons are tables, and clients of one census share one map. A test with 200,000 such tunnels and 60,000 nodes takes under a second.
