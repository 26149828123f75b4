# Checks that are safe, unsafe or unknown

## The problem

`neap drain` and `neap apply` gathered lists of objections, and passed when the lists were empty. A node that did not answer added nothing to them, and neither did traffic that was quiet for a few seconds. So a sole relay passed its check just after a restart, and a policy took a LAN from a router that had been quiet for 10 s. Bugs 1062, 1109, 1122 and 1143 had each added a case for one kind of silence, and four known issues were left.

## The design

**One type.** A `Check` has hazards and doubts, and its verdict follows from those. Commands ask other nodes through it, so a missing answer becomes a doubt without anybody having to think of that. Exit statuses 0, 1 and 3 come from the verdict.

**Structure first.** Every way across a node enters from one neighbour and leaves to another, so a drain parts nobody if its neighbours still reach each other. That takes one search in the usual case, and one for each neighbour that is a leaf. Traffic is asked only whether there is room.

**Rules, not samples.** The check used to fetch up to 100 of a sender's address pairs and put up to 16 questions to the other gateway. The watch after the drain then guessed whether refusals in its counts were new. Now the two gateways' rules are compared once. If the other one refuses more, nothing is drained. If not, refusals cannot be the drain's doing, and the watch ignores them. Two errands and that guessing are gone.

| option | for | against |
|---|---|---|
| hand the relayed senders over through a restart, as bug 1122 proposed | no quiet drain is refused | misses a crash, and any pair that is quiet for longer than the memory |
| wait after a start until thin flows have shown | simple | tried for bug 1122: it held up every new node, and no wait is long enough |
| the structure (chosen) | needs no memory and no timer | draining an idle sole relay or tunnel needs `--force`, and an idle drain takes a census |

Neither of the first two was built again, as no number could have made them right.

## A drained gateway and its site's router (bug 1151)

The manual's BIRD lines learn every route into the device from Neap's table. The host must go on using those routes while BIRD stops seeing them.

| option | why not |
|---|---|
| another metric, with a new filter in the manual | sites that copied the old lines would keep the bug |
| move the routes to a private table | needs a rule ahead of the operator's, whose priority is not ours to choose |
| replace each route by one with the protocol `kernel` | BIRD skips such a notice, so it would withdraw only at its next scan. This is from memory of its source, and was not tried |
| add that route at another metric, and delete the usual one (chosen) | |

A gateway keeps its routes while one of its networks has no other that is reachable and undrained. The drain also waits until the network has stopped sending through the node, which covers routers that are static or use VRRP: there it fails, and says why.

## An undone drain

A sender cannot tell a drained tunnel with a way round from a longer path, so a record now says how many tunnels its node has drained. Each prefix remembers when it left each gateway. When a drain ends, the gateway that was left first during its beginning is taken back, if it is about as near as any. That replaces two rules: one for a drained gateway within a minute, and one that ended holds after a relay's drain.
The return now also follows long work, where it used to be left out to spare translated connections. Those were reset once by the drain, and are reset again.

## Answers (bugs 1153 to 1155, 1175 and 1176)

- **Refusals** were summed with a host's own drops. A reading now has them apart, with up to 16 pairs of addresses, and a question about another address leaves them out. Counting by far node was my first idea, and would have failed: both customers in the bug's script send to one node.
- **A network without a route** must stay announced, as its host may translate it. Judging by missing answers alone would blame every one-way stream. So the announcer says where it has neither a route nor an answer, and a sender objects only while it sends there.
- **A duplicate id** already raised an alert on the two nodes. Their answers to a census now carry it too.

## What failed on the way

An answer that was an array of one string passed for a refusal, since Serde reads a struct from an array too (bug 1220). The first errand that could give one found it.

At first a shared prefix with no reachable fellow was always a hazard. That refused the drain of a node which was itself cut off, and which served nobody. The script `old-state-sends-new-flows-to-drained-node.sh` showed it.

## Outdated tests and scripts

A drain that parts two quiet nodes is now refused, so tests that used one only to get a drain on disk say `--force`. The tests of samples went with the samples: `a_gateways_drain_is_checked_though_its_network_is_quiet` and `a_drain_changes_nothing_while_it_is_unknown_what_the_other_gateway_accepts` refuse all the drains that those refused or undid, before any packet is lost.

| script | why it is outdated | the test that replaces it |
|---|---|---|
| `change-log-misses-undrain.py` | it drains the only tunnel of two nodes. With `--force` it holds | `the_change_log_gets_the_undrain_of_a_tunnel_that_has_been_down_since_the_start` |
| `history-all-clear-while-tenants-refuse.py` | a relay no longer refuses packets for its tenants | `the_far_end_refuses_the_games_source` |
| `rebuilt-node-stays-lost.py`, `forget-says-forgotten-but-network-stays-refused.py` | they await tunnels before a new fleet's first policy. With `format = 1` they hold | `a_stolen_key`, `forget_names_a_network_that_stays_refused` |

Five tests that were expected to fail showed limits that are now in the threat model: a shaper's bucket, a path that grows in steps, a late repeat, one flow among a thousand lossy ones, and a rebuilt node's former address. The halves that pass are kept.

## The answers that were still wrong

| what | cure | cost |
|---|---|---|
| no mark in `neap sla` for a duplicate id | only the twins and the nodes between them hear of it, so a twin says it in its record | an empty item |
| a relay's drain compared gateways only for senders with traffic | the changes of gateway follow from the map, by one search from each gateway | an idle drain reads the routes once more |
| traffic to a rebuilt node's former address | inside a range it reaches the daemon, which now keeps the address while packets come | outside the ranges it is a limit |
| a host that does not forward passed for delivering | it has no way to any network that is not wholly its own | a one-way stream to such a host's own address in that network raises the alert too |
| 300 busy tunnels left ten minutes of readings | that file grows until it spans an hour | up to 120 MiB more |
| one flow's outage hid among others' losses | see below | ranges in place of single figures |

**Flows' gaps.** A lane's losses used to count as one flow's possible outage only if they stood out from chance. I expected that to miss only a rare case. But a plain run of 1,000 flows with 1% of random loss gave "10 ms" as proven, while one flow had had a gap of 300 ms, and a test asserted that the figure was a single one. The statistics are gone: every loss that the report does not place may have been any flow's in its lane. The same run now gives 10 to 1,107 ms. With eight flows kept for each lane it gave 10 to 9,100 ms, as one lane in fifty had more, so 32 are kept. An exact figure would need a report of each lost packet, and a record of each sent one at the ingress. That was not built.

**Late repeats** stay, as a limit. A larger table only moves the bound, and misses the processor's cache for every packet. A number on each datagram would cure it, but a full packet leaves no byte free on a tunnel of 1,420.
