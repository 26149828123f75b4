# A large hub (bugs 273, 304 and 305)

**Problem.** A hub with 4,000 encrypted tunnels, 100 to each of 40 spokes, lost packets at rest and was dark for half a minute after a restart. With 100,000 prefixes a restart
held packets for over 2 s. The runs below alternate on a quiet machine, with six cores for each rig. "Crowded" figures further down are single runs beside compilers.

| | 6485eab | now |
|---|---|---|
| lost at rest, % | 64, 99, 21 | 0, 0, 0 |
| the hub's cores at rest | 1.2 | 0.6 |
| dark in an orderly restart, s | 25.6, collapsed before it, 23.7 | 0.41, 0.56, 0.38 |
| dark after a crash, s | 32.6, 45.0, collapsed before it | 6.6, 3.7, 2.7 |
| cold start until all are up, s, polled every 2 s | 35, 44, 33 | 2.1, 2.3, 2.1 |
| 100,000 prefixes: packets lost | 1,744, 2,016, 3,272 | 0, 0, 0 |
| their longest wait, s | 2.12, 2.29, 3.07 | 0.48, 0.52, 0.50 before the last two steps below |

## Tunnels

Answering a call takes six key exchanges from the reading of its key on, so 4,000 need most of a second of one core. That was only half of the routing thread's time in a start.
The rest, and the loss at rest, had these causes:

- Each handshake scanned all peers three times. There are now indices by address and by key.
- A spoke's 100 tunnels have one address for the hub, so they shared one budget of 10 messages a second.
- Each tunnel copied its 99 siblings every 150 ms, and asked the routing table about each of them for each scout. They now share one view.
- Each update after a failure scanned all links, which stalled a draining hub for 1.3 s and suspended 2,400 tunnels. Each goodbye and each added link had a scan too.
- Each new path had every endpoint reviewed.

A dialer lends a copy of its handshake state to a worker, and takes the copy back. Splitting each branch into a before and an after was the other way, not built: it would have
doubled the states of a subtle machine. Peers take turns, with one message each. `Tunn::new` is put off until the first handshake, and so runs on a worker too.

| crowded, one step after the other | dark in an orderly restart, s |
|---|---|
| before | never converged |
| workers, indices, budgets and the shared view, together | 4.4, 2.3 |
| endpoints reviewed only when they change | 6.7 (with the stall above), 4.2: no gain that shows |
| no scan for an update, and the tunnels in use first | 0.80, 0.82, 0.89 |

With the key exchanges gone, the bottleneck is the hellos of the tunnels that are already up: 20,000 a second take half a core, so the last tunnels come slowly. The gate waited
for a table on every tunnel, though the promise is about neighbours. The handover now names the tunnel that was in use to each neighbour. Those come first, and stand in for
their siblings at the gate. **That gains nothing with one tunnel for each neighbour, which was not measured,** nor after a crash.

Wrong guesses: letting all but 256 links of a slow host rest left the hub at 0.5 to 0.6 cores, so something else keeps them awake. Renewing keys up to 15 s sooner, to spread
them, cost more handshakes than a test allows. They are now up to 3.75 s later, and drift further apart each time.

At this size, crowded, `status` took under 0.01 s, `peers` 0.08, `metrics` 0.13 and `reload` 0.19, and none lost a packet.

Still on the routing thread are a neighbour's call ahead, and the rate-limited agreements on keys for data. Each tick, and each turn in which a path changes, still visits all links.

## Prefixes

| crowded, one step after the other | longest wait, s |
|---|---|
| before | 2.62 |
| the audit beside forwarding; old records read once, not three times; hash tables; new records in slices | 0.95, 0.74 |
| no drop of the node at the exit (168 to 43 ms); the state parsed from memory; no chores in the first turn | 0.55 |
| a prefix's claims inline | 0.51, 0.51 |
| awaited networks held without a refresh | 0.39, 0.50 |

Three more alternated with 6485eab on full cores: 0.52, 0.41 and 0.45 s with nothing lost, against 2.24, 3.63 and 2.11 s. The aim is 0.5 s, so the margin is thin.

The audit was only a quarter of the wait. The node needs the last run's prefixes, or a packet could fall to a wider prefix or an exit. The state file may be stale, so the
handover lists them. The old routes, rules and seal stay in force meanwhile. After a crash, or with a new device or address, the audit still comes first.

New records are read the shortest first, so packets for the nodes with the most prefixes wait up to 0.2 s longer than the figures show. The directory is still built
before the first packet, at about 2 µs a prefix.

## One loss that is not explained (bug 675)

An exit's client with 10,000 prefixes was restarted in order on a crowded machine, with `nft flush ruleset` between its two daemons. Three of its twelve flows, each to another node, lost the same
number of packets: 85, in 0.42 s. Nothing leaked, and no counters were taken. It did not recur in 48 like restarts, half of them beside busy loops, nor in 39 without the flush.

[A dead peer at the restart gate](a-dead-peer-at-the-gate.md) has the review of the stand-ins, and further steps for the prefixes.
