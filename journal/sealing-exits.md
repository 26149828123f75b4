# Sealing an exit's traffic

Covers bugs 397, 316, 317, 525 to 533 and the rest of 158, policy IPsec, and the verdicts on 24 and 126.

**Problem.** When another program flushed our rules or routes, about 200 packets of 4,000 a second left in the clear, and all of them with no daemon. A socket without a source then gets the uplink's, and looks like one that was bound there, which the manual lets pass.

## Options

| option | verdict |
|---|---|
| Refuse all calls from the uplink's address | Breaks what the manual promises. Not built. |
| Ask `fib` whether the steering is there | The kernel gives no interface at postrouting, and IPv4's address type ignores the rules. IPv6's type follows them. **Chosen for IPv6.** |
| A realm on the rule for the outside address | IPv4 only. By itself it outlasts a flush of the routes, or the deletion of one other rule. Not built alone. |
| **One rule, the gate, jumps behind the main table to a copy of the rules, which has the realm** | **Chosen.** With the gate, a lookup that nothing answers fails. Without it there is no proof. |
| The gate before all the operator's rules | Needs no translation of those into nftables, but no change of them would count while no daemon runs. So it stands only before those that need the proof. |

An operator's `table` has no gate, since its holes would take a rule for each peer, and a copy would outlive the operator's rule. There a call by a rule for the uplink's address is refused, with an upgrade step.

**Sockets that connect in the gap** keep the uplink's address, and would have leaked once the rules were back. So the seal ignores the proof from before the repair until 500 ms after it. The daemon then lists such sockets, and their destinations stay refused while they live.

**Without nftables** an announced address had a rule for each listening port, which let calls from that port out. No rule can tell them from answers, so those rules are gone. Answering UDP there would leak in the same way.

## Wrong guesses

- **A rule's realm belongs to the lookup.** The kernel caches a route with the realm of its first lookup. A rule before the gate that shared a table with one behind it had bound calls refused. Now all lookups in a table pass the gate if any does. Two tables that share a next-hop object were not tried, and may refuse such calls.
- **The IPv6 question can walk our rules.** On Linux 7.3 `fib` ignores `suppress_prefixlength`, found the host's default route, and let a flush of the routes leak. It now jumps straight to the exit's rule.

## The other fixes

| bug | fix |
|---|---|
| 316 | The sink has the node's IPv6 address too, and that is its route's source. It stays when the TUN device goes. |
| 317 | An IPv6 lookup with the mark 79 and no ports tries the operator's table only for the overlay's prefixes, so it needs no suppression. |
| IPsec | `rt ipsec` passes a packet for a network that the host has a route to. The rule is written only if the kernel has IPsec. |
| 158 | A message counts as nested only if its index is one of our sessions'. |
| named counters | They were listed among the operator's. A rewritten rule now starts from the old rule's count. |

**24 has no fix left.** Every safe one stores each prefix's owners, and that is `state_dir`. **126** was closed by the seal. The one lap to an untried router stays, as only that lap shows what is behind it.

## Cost

A client with one outside address of each version has 46 rules, where it had 12. The time for each packet was not measured. Packets that take the exit and the tunnels' datagrams leave the new chain at its first two rules. From reading the kernel, a realm keeps it from caching the routes of what the host forwards.

## Evidence and limits

Six new or stricter tests of real daemons fail on a build from before the change. The flushes, the lost sink and IPsec also ran on Debian's Linux 6.1.

One race is known from reading, and was never seen. If the gate is deleted between the daemon's last look and its own rewriting of the rules, it learns that only when its deletion fails. A socket that connected in that moment can send until the seal is written, in the same turn.

## Sockets that still got out

A second tester kept every socket that had connected in a gap, and went on sending by it. That showed four leaks, all after the repair.

| bug | cause | fix |
|---|---|---|
| 525 | IPv6's UDP and ping sockets were not listed, since our own rules send them to the exit. An operator's rule for their source lets them out. | They are listed. |
| 526 | The kernel ignores a gate whose target is deleted, and that did not count as a gap. | It counts. Rules without any gate pass for 0.3.0's only at a start. |
| 527 | `/proc/net/udp` skips sockets while others close, and one skip ended the doubt for good. | The lists come from `sock_diag`. |
| 528 | The doubts reached the next run only by `state_dir`. `neap guard` saves nothing, and a daemon can die first. | The set of doubts exists only while it has elements. A run that finds it lists the sockets again. |

For 527 a program opened and closed 100 sockets in a loop, and a reading then lacked up to 57 of 320 others. Of 20 doubted sockets, 300 reloads forgot 19. **Reading five times, in pieces of different sizes, was a wrong guess:** it forgot 20 in one run and 2 in another. `sock_diag` forgot none. The five readings of `/proc` remain for ping and raw sockets, which can be skipped only beside some 25 others of their kind, and for a kernel without the modules.

A gap that a daemon finds at its start now lingers for 500 ms, like any other. That came from reading, and no leak was seen.

The seeded test of leaks now deletes rules, routes and the sink after a third of its steps, under such sockets. It fails at its first step on a build from before the exit's seal. One of its first 15 seeds with an exit led to 528. The default seeds did not show the other three, which came from reading and have tests of their own.

**529** was the manual's. An edit had shortened "an exit node's `0.0.0.0/0` needs neither" to "an exit node needs neither". An exit's other networks are fenced like any gateway's, or their unused addresses would leave in the clear.

Two tests failed now and then on a busy machine, in 3 and 2 runs of 18. **530:** an announced address that had just been put on `lo` counted as an outside one until the next review of the subnets, so its calls passed the exit by. A test still expected that, and passed only inside that moment. **531:** the strict filter learnt of a bridge's new MAC address only at the next look, and was loose for up to 5 s.

**532:** a later seed showed that a socket was forgotten while the host lacked its address, and got out when that came back. Now every source counts that is not the overlay's, and missing rules are a gap even on a host without an address.

**533,** by `LEAK_SEEDS=79..80`: with no default route in the main table, a rule for the uplink's source needed no proof, and IPv6 takes that source when it finds no route. It now needs one. A rule that led to an uplink which the main table does not use was still trusted. A test then showed that leak too: a socket connects in a gap, and the main table fails over to another uplink. Now every rule for a source needs the proof, which removed both special cases. The price is that with an operator's `table`, which has no proof, no such rule leads the host's own calls out by any uplink.

The first large IPv6 ping through an exit gets no answer, also in 0.3.0. That is no bug: the server learns the path's MTU from that answer.

## Both defences at once
Of 110 further seeds of the random test, 296 leaked one to four packets, in seven of eight replays. It flushes Neap's rules and addresses, and the firewall 0.15 s later. Rules and routes come back only after 0.2 s, so that a script
which deletes them comes to an end. With half a second between the two faults, none of eight replays leaked. The test means to rule that case out, but waits only until the networks are reachable. It is unchanged.

The wait now starts at 5 ms, and doubles up to 0.2 s while repairs follow each other, so such a script still ends. Seed 296 then leaked in none of eight replays. The window cannot be closed from user space, as both defences are down in it.
A table with the `owner` flag would survive the flush, but makes the reload of a saved firewall fail, and a BPF netfilter link needs Linux 6.4.

The shorter wait showed another leak, in one of 40 further seeds (1007). Routes could now come back before the rules were looked at, and the exit's route is a part of IPv6's proof. So a socket from the gap got out until then.
The fixed wait had only hidden that order. Gaps are now looked for before any route is put back. One more of those seeds (1033) had both defences down at once, on a machine with twice as much work as cores.

**640** (seed 1015, two packets) is the kernel's. It unlinks a rule, tells the listeners, and only then empties its cache of routes. If the exit's routes are gone too, a lookup in that instant finds the route that a bound socket left in the cache, with its realm.
A bare namespace with three rules showed it for 13 packets in 300 deletions. A second gate to a copy without realms would close it for deletions in the usual order only, at twice the rules, and was not built.

**Since then:** a flush [no longer does that](both-defences-down.md).
