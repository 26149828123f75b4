# A restart that loses nothing

A restart of 723cb1e left a node dark for about 0.1 s between neighbours 20 ms apart, and its programs got errors. The starting daemon took the last run's routes for guards and removed those into the device,
and the device dropped whatever was sent while nobody held it.

| option | verdict |
|---|---|
| Hand the epochs and session keys to the new daemon | No gap at all. But the library cannot export its keys, the core's state would become a format between versions, and safe restart rests on nothing heard earlier counting. Not built. |
| Run the new daemon beside the old one | A link has one epoch, and `systemctl restart` stops before it starts. Not built. |
| Tell each sender to pause | A far sender would wait for its own round trip, on top of the restart. Not built. |
| Let a packet wait wherever it finds no route, for any lost node | It would cover a kill too, but every repair would end in a burst of late packets. Not built. |
| The same, only for a node whose record says drained | A stopping daemon sets that already, so nothing changes on the wire or in the core. Chosen. |

The device must stay open meanwhile. systemd's store of descriptors would do, but only under systemd, and it would keep the routes of a daemon that fails again and again alive for ever.
Routes that ignore the carrier need no process, but never give an error, and BIRD would never withdraw them. So a keeper holds the device for 3.5 s.

The old daemon delivers by its last snapshot until each neighbour has greeted it anew, which a neighbour does only after it has stopped sending.

## Figures

Five daemons in namespaces on a busy 32-core VM, with a delaying relay on each encrypted tunnel. One was restarted four times under seven UDP streams of 8,400 datagrams each, and TCP connections both ways. One run each.

| build | round trip | lost of each stream | errors from `send`; of TCP | longest wait |
|---|---|---|---|---|
| 723cb1e | 20 ms | 139 to 211 | 534; 42 | |
| this | 20 ms | 0 | 0; 0 | 148 ms |
| this | 50 ms | 0 | 0; 0 | 301 ms |
| this | 100 ms | 0 | 0; 0 | 557 ms |

The wait is about five round trips and 45 ms: one to see the old daemon off, and the rest for the handshake, the greetings, the tables and the records. The aim was 0.3 s and one round trip, which holds up to about 60 ms.

The first version lost three packets in each restart on some runs. The forwarding thread read the device's queue before the control thread had vouched for a snapshot, and dropped them as stale.
It also refused whatever matched one of the node's own prefixes, which on an exit node is everything that it has yet to hear of.

Two of 36 runs of the tests then lost packets: one packet on a square of plain tunnels, and 22 in a gap of just over a second. Neither was traced, so the causes are guesses.
A neighbour may send a packet by another route before that is retracted too, and the only way back then lies along its trail. So packets now wait at the neighbour for 0.1 s whatever its table says, and leave by the node's own link.
And the last sync of the state file lay in the gap, so the file is now saved when the stop begins. After both, 84 runs lost nothing.

The keeper kept the mounts of `ip netns exec` alive, and with them a file system that a test of a power cut had unmounted. It now leaves them where it may.

## From five round trips to two

The five were: seeing the old daemon off, the handshake, the greetings, the table and the records.

| change | saves |
|---|---|
| The old daemon asks its neighbours to pause and goes on sending meanwhile. Before, it said goodbye first, which ended its own sending too | one, outbound |
| A neighbour puts a handshake initiation into its answer, and the keeper passes it to the new daemon, which responds as it starts. The neighbour then greets first | one |
| The keeper passes on the records. Each counts once its edition is announced afresh | one |
| A neighbour sends what it held as soon as it has the new epoch, and the new daemon keeps that until it has the epoch too | one, inbound |
| The keeper passes on the node's own seqno | one, if that had ever been raised |

These were built together, so each saving is counted from the exchange, and only the sum was measured. Four daemons on a busy machine, longest wait of twelve streams:

| build | 20 ms | 100 ms | 200 ms |
|---|---|---|---|
| before, on five daemons | 148 ms | 557 ms | |
| the five changes | 128 ms | 274 ms | 511 ms |
| and the greeting and table go ahead of the burst that was held | 124 ms | 278 ms | 490 ms |
| and the change log's writer does not rest as the daemon stops | 77 ms | 237 ms | 439 ms |

Nothing was lost in 60 restarts. Now and then one takes 60 ms longer, which at 200 ms missed the aim once in 20 runs, by 1 ms. We guess at the kernel's routing lock, which the start waits for, but did not trace it.

One round trip would need own packets to leave by the last run's routes and tags. Safe restart says that nothing heard earlier counts, so that was not built, and beyond about 250 ms the aim is missed.

## Under load

Seven daemons on four cores of a busy machine, with encrypted, shaped tunnels. Node 1 exchanges 11 Mbit/s each way with a neighbour over a tunnel of 8, so it needs a detour.
Its other tunnels are 90% full, drained, 120 ms long, and narrow. The two that traffic should avoid carry 1 Mbit/s. There are 30 UDP flows, of both IP versions, and a restart every 8 s.

| run | restarts | lost of the restarted node's own | lost of others | sent | overtaken | errors |
|---|---|---|---|---|---|---|
| node 1, again and again | 30 | 0 | 0 | 1,075,175 | 2 | 0 |
| each node in turn | 7 | 0 | 3,185 | 250,878 | 0 | 0 |
| each node in turn, upgraded from 0d14617 | 7 | 3,195 | 1,878 | 250,892 | 179 | 0 |
| 0d14617, with no restart | 0 | 0 | 0 | 250,888 | 0 | 0 |

An earlier build gave 0 of thirty too, and lost 4,185 and 4,157 in the upgrade. So the upgrade loses 2 to 3.3%. All that others lost was lost while the only relay was away, when no path had room.
The own packets that the upgrade loses are those of flows with a detour, or on a narrow or full tunnel, where the daemon that stops or its neighbour is still the old one. The drain stayed in force. Guards and anycast connections were not part of these runs.

Node 1 was also restarted 20 times together with a neighbour, up to 2.5 s apart. That found two faults (bugs 47 and 48), and then lost 13 packets in one restart, for which the wait beside a last resort was lengthened.
On plain tunnels, five restarts under 60,000 datagrams a second and 300 Mbit/s of TCP lost and reordered nothing.

## Under systemd

The package ran under systemd 252 in an emulated machine, with a round trip of 100 ms. Four restarts, three reinstalls and two kills gave no program an error, and the keeper worked inside the unit's sandbox.
Emulated, systemd took 0.6 s or more to start the next daemon, so packets waited for up to 1.5 s, and all but one of those runs lost some that had waited too long, which was then 1 s (bug 59). The time on real hardware under systemd is not measured.
systemd logs the keeper as a left-over process at each restart.
