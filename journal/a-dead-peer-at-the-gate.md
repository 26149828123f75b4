# A dead peer at the restart gate (bugs 700 to 703)

All figures are from crowded cores.

## The wait for a dead peer (700)

One dead peer kept a sole relay dark for 3 s after each orderly restart. Pings leave at 100 a second while unanswered.

| wait for a tunnel that the last run found dead | pings lost | the judge |
|---|---|---|
| 3 s, as in 6485eab | 279 to 311 | passes |
| none | not measured | **fails**, if the peer comes back during the restart |
| 1.25 of its last round trip and 10 ms, chosen | 5 to 14, and 16 to 17 with a policy | passes, from 1 to 390 ms away |

The simulator now hands dead links over too, or the judge would not have seen the change. A tunnel that has not been up since the last crash or boot has no known round trip, and
gets 1 s. Any sign of life brings the ordinary waits back. A peer that returns just then by a much longer path, or that cannot be called, is taken as a link that comes up later.

## Parallel tunnels (701)

A table by the tunnel last in use counts for its siblings. That keeps the promise, which is about neighbours, only if they still lead to the same node, and nothing checked that.
The handover now names tunnels by their ends and key, it counts for 4 s, and a sibling that greets as another node is waited for. One that is rewired outside Neap is not
noticed until it greets. The judge asks for a table on every tunnel, which is stricter. The simulator does not hand siblings over, so the judge has not checked this rule.

## A sole relay (702)

It seemed to lose pings where 6485eab lost none. But the sender had itself just restarted, and so held its packets. In 24 restarts each, 6485eab lost 5.2 on average and this
version 6.7. The difference was real: since handshakes moved to workers, the calls were answered only after the keeper had started. The first 32 are now answered before.

| medians of 8 restarts, ms | from "is starting" until the tunnels are up |
|---|---|
| 6485eab | 11, 14, 15, 16 |
| before | 21, 24, 25, 25 |
| now | 13, 16, 19, 20 |

Nothing holds the packets for a node beyond a sole relay, so about 40 ms of them are still lost.

A restarting end seemed to lose up to 96 packets at 10,000 a second. The test's receiver had not yet bound its port, as the kernel's `UdpNoPorts` showed. With that mended,
68 restarts lost none.

**Bug 703.** With four or five networks on each core, the test of a restart beside plain peers lost packets in 2 of 168 runs before these changes and 4 of 168 after. Stale
drops were counted. The guess, untested, is that the last data is read after the goodbye, whose head start is only 5 ms. [The cause was found later](data-behind-a-goodbye.md).

## 100,000 prefixes

A profile of 490 ms gave 90 to the old process's exit and the new one's start, 70 to the state file, 45 to the look at the host and 230 to the directory. Each first turn then
took up to 45 ms. The file's long lists now bypass serde's flattening, a node's prefixes are inherited and claimed together, and the slices of records begin small. The three
were not measured apart.

The longest waits alternated as 0.59, 0.36 and 0.64 s, against 0.61, 0.54 and 0.40 s before, so **no gain is shown.** The third run also lost 70 packets, and a run before the
change lost 30, for causes not found. Only the time from the tunnel's return until the gate opens fell clearly, from 7 to 20 ms to under 2. A run with traffic to the large
nodes waited 0.38 s, and up to 0.64 s for those, and leaked nothing. On three cores it waited 0.58 s and lost none, where the build before waited 1.55 s and lost 1,391. It needs a quiet machine.
