# Bypassing an exit is explicit

## The problem

On an exit's client, a call passed the exit by if the host's rules had sent it there "on purpose". But a packet does not say which rule it met, and a socket that connects while Neap's rules are gone looks ever after like one that was bound to the uplink. So the seal wanted proof:

- a gate, which jumped to a copy of all the host's rules, and a second copy for sockets that name an interface;
- a realm on routes found behind the gate, and a second routing of each call, because the kernel's cache keeps realms;
- for IPv6, two questions to the rules by marks, and decoy routes;
- a list of doubted sockets, read from the kernel after each gap;
- each of the operator's rules, translated into nftables.

Five known issues were the gaps between those.

## The decision

The seal no longer asks how a packet was routed. A call leaves outside the overlay only by a longer route, a hole (`protect`), as DHCP, or with the mark 79. An answer goes back the way its caller came. That breaks hosts that bind calls to the uplink or exempt them by a rule, so `neap check` names such rules and tunnels.

The rules `from ADDRESS lookup main` stay. They keep SSH and reverse-path filters working without nftables, and are now the same for both IP versions.

## What had to be added

- **The mark 79 did not work for guests.** Neap cleared it in `prerouting`, taking it for a copy of its own. It is now cleared only on connections that Neap steers. And a strict `rp_filter` dropped the answers to such a call, as their way back is the exit, so the connection gets a label and its answers a mark.
- **An answer needs no label.** A connection that is older than the table has no room for one, and the proof used to let its answers out. Now any reply passes whose caller did not come out of the overlay. That also serves a guest that is called from outside, and answers by a rule of the operator's.

- **A running call could leave the exit (bug 1273, found by a tester).** The seal passes the host's TCP segments from an outside address unless they open a connection, so that SSH needs no tracking. But with a `table` of the operator's, a call from the host's address on an announced LAN takes the exit, and after a flush of routes and rules it went on in the clear. 0.4.1 did the same. Such calls now get the overlay's label, and no labelled connection passes as an answer.

## What was meant to go, and stays

- **One realm.** An IPv4 socket that names an interface is sent on-link when its lookup fails, and looks like a packet for a LAN that no daemon has seen. `fib` cannot ask for a route in `postrouting`. So the exit's own rule carries the realm 79, which only ever refuses. A guard that followed the host's routes while no daemon runs would make it needless, and the rules for new LANs with it.
- **Half of the translation.** With a `table` of the operator's that only some traffic looks in, nothing else tells the seal what belongs to the exit. Without it a flush of routes let that traffic out. It only ever refuses too.

## Results

A client with one uplink has 16 rules for both IP versions, where it had about 150.

## Tests that went

Fourteen in `exit_seal.rs` demanded that a bound call or a rule pass, or examined the proof. `no_rule_of_the_operators_lets_a_call_out_without_the_mark` sends the same kinds of packet and demands the opposite without the mark, and the same with it. `no_call_slips_out_while_the_rules_are_being_deleted` replaces those of the cache. Four that were expected to fail now pass.

An outside case, `seal-drops-what-a-rule-exempts`, demands the old bypass. The first of those tests replaces it.
