# Spreading prefixes without a version number

A restarted node has no trustworthy disk or clock, yet its new prefixes must replace its old ones everywhere.

| option | why not |
|---|---|
| flood each record with a version, and let the origin jump past any that it hears | about 34 kB on each of 14,000 directions at 900 nodes; one forged top version blocks a node for good; two nodes with one id race |
| flood the versions and pull the records | cheaper, with the same two faults |
| **name each record by a random edition, and take whichever the next hop has** | chosen |

Routes already form a tree towards the origin, so what the origin says always arrives, and a forgery lasts only while
its author is the next hop. Each record crosses one link per node. Twins split the network between two editions, and
the nodes on the border tell both. The price is that a node can go back to an older edition for a moment when its next
hop changes. The first two options were not built.

The first version announced an edition only once its record had arrived, so that every route was announced twice at the
start and each hop cost three trips. The edition now travels with the first update, and a wish for a record that is still
on its way is kept. With other changes in the same commit, `tidewell-peak` converged in 0.8 s instead of 1.2 s.
