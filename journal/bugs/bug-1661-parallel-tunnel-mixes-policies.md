# Bug 1661: a packet broke both policies on one of two parallel tunnels

**How it showed.** It was suspected from the code, and then seen in virtual time. One edit tagged a node and metered the faster of two tunnels to it. The ingress had the new tags 1.2 s before the relay had the new word, so packets with `never` and `within` crossed that tunnel for under a second. My first test missed it: the tagged node lay one hop further on, so each wire by itself was allowed by one of the versions.

**Cause.** The map has links by their numbers. An ingress cannot tell which of two nodes' tunnels its policy calls metered, and leaves the refusal to the relay.

| option | against it |
|---|---|
| keep off all tunnels between two nodes if any is metered | A cheap line beside a premium one is the usual case |
| keep off them while the map shows more unmetered ones than the policy has | It misses a swap of the two words, and a second tunnel that is down |
| a digest of a node's words in its record | The map can overtake the record, and every such edit drops traffic |
| a node's record names the tunnel behind each link | It would close the leak in the daemons, forced or not. It is a new item on the wire, which a hub must spread over several parts. That was too much just before a release, and is the way to go on |
| **`neap apply` asks for the two changes one after the other** | Chosen. `--force` overrides it, and it does not help a node that skips a version |

Only the last was built.

**Tests.** In `rules/parallel.rs`, one shows the refusal, and failed before. One shows that each of the eight single changes leaks nothing, and one that the forced edit leaks only while it spreads.
