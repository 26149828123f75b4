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

## Time
`cargo bench -p neap --bench census`: 901 real routers in virtual time, with 7,200 tunnels that have delay but no limit on their rate, and no cost of computing.

| asker | tunnels | with 36,000 flows |
|---|---|---|
| six ordinary nodes | 0.24 to 0.27 s | 0.42 s (one node) |
| a leaf behind one tunnel | 0.94 s | 2.06 s |

The control thread then spends 1 ms, and the client's thread 50 ms on 3.6 MB of JSON. Reading and printing that took the command 0.05 to 0.14 s.
It has not been timed on 900 real daemons. On 30 under load, asked from two nodes every 1.3 s through a kill, a pause, a cut and a restart, the 27 answers at one of them took a median of
0.23 s. The two slow ones took 1.3 s, at the kill, and 2.8 s, while the first traffic was overloading the tunnels. Nodes of 1788d2f add two waits: 1.4 s in all.

## The page
A force layout of 60 sites piles Europe up, so sites go on a grid, in the order of two coordinates taken from delay. 900 nodes are 60 boxes of 15 marks, and
healthy lines are faint. No script is needed, so the page can forbid all of them. Tunnels to a dead node are left out of the colours, since each of its neighbours would turn red.
Looked at in Chromium: 30 real daemons, the bench's 901 routers, and 30 and 900 nodes with made-up trouble and with markup, escapes and 63 Ws for names.

Sites could have come from delay, but real ones lie under 2 ms apart. A key does it, and names stand in. At first a node without the key took the site of any node
named like it, which put `node1` in `node3`'s site. Now only one that gave no answer does.
