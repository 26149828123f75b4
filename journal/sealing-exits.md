# Sealing an exit's traffic

Covers bugs 397, 316, 317 and the rest of 158, policy IPsec, and the verdicts on 24 and 126.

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
