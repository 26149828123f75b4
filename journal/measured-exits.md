# Clients measure their exits (bug 1150), and a standby yields a floating address (bug 1154)

## The problem
An exit judged itself: it read its rules, showed its firewall made-up calls, counted its clients' packets by mark, and withdrew on trial. That took 1,090 lines and had five known issues. It still could not see the commonest failure, a provider that drops everything behind a live link (1150).

## The design
A client sends a ping or a TCP call to each target of `exit_check` through each exit, and the exit itself only asks whether one of its tables has a default route.

| choice | other option | why |
|---|---|---|
| The client probes | the exit probes, and withdraws | Only a client's packet meets the exit's forwarding, marks and masquerading. An exit that withdraws when a target is down would also take the last way out from everyone. |
| The plane makes the probes and takes their answers | sockets of the host's | The host routes by prefix, so a socket cannot name a standby. Raw sockets would need another capability. |
| A silence counts only while the target answers through another exit | a timeout for each exit | When a target or the client's own line comes back, the standby may answer first. With timeouts all clients would then move at once, and lose their translated connections. |
| Eight misses, 250 ms apart once there is a doubt | three, a second apart | Both take about 3 s. At 10% loss three misses in a row come every 17 minutes, and eight once in years. These figures are worked out, not measured. |
| The exit that fails fewest targets wins | all must answer; any may | With "all", one dead target ends every failover. With "any", an exit that has lost a listed target stays. |
| Any table's default route keeps an exit announced | follow the rules to the first refusal | A transparent proxy or a table of allowed networks works behind such a refusal. To withdraw wrongly cuts every client off, and a check mends the opposite mistake. |

In virtual time an exit is left within 4 s of its failure. A sound exit gets one probe a second for each target from each client, and a standby one in five seconds.

## Floating addresses
A host that has never had a route to an announced address may translate it, so it must be announced. A standby that has never held a floating address looks just the same. Asking whether the host has any NAT would take a load balancer beside a container engine for a translator. So a node leaves such an address out only while a reachable node announces it with a route or the address itself. Translators that have answered do not count as such, or the first one to get a packet would displace the rest of an anycast group.
A whole network is not yielded, as a translating gateway beside a routing one is a sound set-up. The record names it as wayless.

## Wrong guesses
A node with `announce_table` at first said that it might have lost anything, to keep 0.4.1 from lifting guards. Newer nodes then showed an expired route as suspended for good, and went on accepting its sources. The digest now has an item that 0.4.1 does not read.

## Tests that went
The tests of marks, trials and kill switches judged an exit by a mechanism that is gone. `exit_checks.rs`, among both the nodes' and the daemon's tests, judges whether the client's packets get out.
