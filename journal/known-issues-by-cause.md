# The known issues, by cause

**The problem.** The page had 88 entries, one for each symptom that a test had shown. Most began with the symptom, so a user could not tell which concerned them, and many gave no remedy.

**The choice.** Entries with one cause and one remedy became one issue, which says whom it concerns, what they see and what to do. An entry that only bounds one feature moved to that feature's page. That left about 30. Dropping the rare ones was not an option, as each has a test or a run behind it.
The page did not get shorter, since whole sentences and the remedies take the words that merging saved. The table says which old entries have been fixed. Their full text is in `docs/known-issues.md` of 8186ed0e.

## Where each entry went

| | the old entry | the issue that has it now, or its page under `docs/` |
|---|---|---|
| 1 | Nodes that start together from old disks can break a newer rule about paths | the threat model, as [a limit](bugs/bug-1558-neighbours-with-old-disks.md) |
| 2 | An exit's client with a strict `rp_filter` drops outside callers of a port that DNAT leads through the exit | A strict `rp_filter` drops two kinds of caller |
| 3 | A port that a gateway translates without tracking answers no private caller behind the default route | Moved as a limit to `reference/seal.md` |
| 4 | With an exit in a `table` of your own, SSH is silent from boot until the daemon starts | Your own routing rules can hide a LAN, or silence SSH at boot |
| 5 | With a `table` that you select by source, a wider announced network hides a LAN | Your own routing rules can hide a LAN, or silence SSH at boot |
| 6 | The host's own IPv4 packets to a new LAN inside a sealed prefix are refused for some milliseconds | Moved as a limit to `reference/seal.md` |
| 7 | A router whose address is a third tenant's | Moved as a limit to `guide/tenants.md` |
| 8 | A branch without an `endpoint` that calls from inside its own LAN | A strict `rp_filter` drops two kinds of caller |
| 9 | About one DNS answer in 16,000 to a client on port 4789 or 8472 is dropped | Moved as a limit to `guide/tenants.md` |
| 10 | Flows stay on a gateway whose only path drops only a part of their packets | Flows stay with a gateway whose path drops a part of their packets. The details are in `design/paths.md` |
| 11 | A connection or anycast session at a standby stays there if that path drops it too | Flows stay with a gateway whose path drops a part of their packets. The details are in `design/paths.md` |
| 12 | An announced network can end `interface` tunnels in user space | An announced network can break the tunnels whose endpoints it contains |
| 13 | A tunnel stays at the fastest of a name's addresses | Moved as a limit to `guide/encryption.md` |
| 14 | Traffic with a rule can be repaired more slowly than other traffic | Traffic with a rule recovers more slowly |
| 15 | A found tunnel loses about 0.3 s of packets when a network is listed or announced around its far address | An announced network can break the tunnels whose endpoints it contains |
| 16 | Repair takes over 10 s | Repair is slow under heavy loss or sudden congestion |
| 17 | A flow stays over 10 s on a tunnel that loses 50 to 55% | Repair is slow under heavy loss or sudden congestion |
| 18 | A damaged or partly lost flow goes unnoticed | A path that drops only some flows is found late, or not at all. The details are in `design/paths.md` |
| 19 | Leaving a dark path takes over 10 s | A path that drops only some flows is found late, or not at all. The details are in `design/paths.md` |
| 20 | A cut takes up to 2.6 s longer to repair | Repair is slow under heavy loss or sudden congestion |
| 21 | A restarted node can wait up to a minute before it relays | Routes flap and packets are dropped on a host that is short of processor time |
| 22 | One provider's failure takes two tunnels for seconds | One provider's failure takes down two tunnels |
| 23 | The kernel's relay | Moved as a limit to `guide/kernel-relay.md` |
| 24 | A tunnel that the kernel relays onto falls back to the daemon's speed | A surge takes a tunnel out of the kernel's relay |
| 25 | A driver that drops XDP's frames | Moved as a limit to `guide/fast-path.md` |
| 26 | While tunnels are being found, a flow can break Locality | A flow can stay on a full or slower path for a minute. A route can change twice in a minute |
| 27 | Found tunnels are chosen by delay alone, shortest first | Moved as a limit to `guide/discover.md` |
| 28 | A flow stays on a worse path for up to a minute | A flow can stay on a full or slower path for a minute |
| 29 | A UDP flow that sends in bursts can lose part of each for about 90 s | A UDP flow that sends in bursts can lose part of each burst |
| 30 | A UDP flow whose bursts queue on a short line | A UDP flow that sends in bursts can lose part of each burst. The details are in `design/routing.md` |
| 31 | A protected flow leaves a short path that drops only an unprotected flow | Moved as a limit to `guide/protection.md` |
| 32 | A mended path stays closed for about six queries of a sparse service that it failed | Moved as a limit to `design/paths.md` |
| 33 | Flows that begin together can stay in an overflow for a minute | A flow can stay on a full or slower path for a minute |
| 34 | A route that has 15 idle detours can stay in an overflow for 30 s | A flow can stay on a full or slower path for a minute |
| 35 | A `bandwidth` that is too low refuses drains that would fit | A line's capacity can be misjudged |
| 36 | New flows stay in an overflow for up to a minute after their route has changed | A flow can stay on a full or slower path for a minute |
| 37 | A few routes change twice in a minute | A route can change twice in a minute |
| 38 | A route can change twice in a minute | A route can change twice in a minute |
| 39 | A flow can stay up to 4 ms slower than its best path | A flow can stay a few milliseconds slower than its best path |
| 40 | A flow stays about a millisecond slow | A flow can stay a few milliseconds slower than its best path |
| 41 | Routes flap on very busy hosts | Routes flap and packets are dropped on a host that is short of processor time |
| 42 | TCP can stay behind a UDP sender at a policer | Traffic returns to a policer, or stays behind one |
| 43 | Traffic returns to a policer | Traffic returns to a policer, or stays behind one. The first long burst is a limit in `design/health.md` |
| 44 | Traffic that would fit is dropped | A line's capacity can be misjudged. Routes flap and packets are dropped on a host that is short of processor time |
| 45 | A protected flow has no second path for up to a minute | A protected flow can lack a separate second path |
| 46 | Copies share their originals' path for about 2 s | A protected flow can lack a separate second path |
| 47 | A protected flow's gap | Moved as a limit to `guide/protection.md` |
| 48 | At peak, one in eight protected flows that a fault hits has a gap of over 50 ms | A protected flow can lack a separate second path |
| 49 | Protection raises other flows' delay in bursts | Moved as a limit to `guide/protection.md` |
| 50 | Copies can overflow a policer on a tunnel that loses 8% or more | Traffic returns to a policer, or stays behind one |
| 51 | Copies share an uplink with their originals | A protected flow can lack a separate second path |
| 52 | Priorities do not hold | Priorities and tenants' weights do not hold on a shared uplink |
| 53 | A line that slows under a flood of `high` priority | High priority suffers on a line that shrinks, and with `copy_dscp` |
| 54 | A game waits behind other flows' bursts in a slow shaper | A line's capacity can be misjudged |
| 55 | With `copy_dscp` | High priority suffers on a line that shrinks, and with `copy_dscp` |
| 56 | One tenant's UDP flood can take a full uplink | Priorities and tenants' weights do not hold on a shared uplink |
| 57 | A shaper that is raised or removed keeps flows on their detours | A line's capacity can be misjudged. The details are in `design/pacing.md` |
| 58 | Measuring costs a few packets | A line's capacity can be misjudged |
| 59 | An overloaded relay drops unfairly | Routes flap and packets are dropped on a host that is short of processor time |
| 60 | A few sound tunnels are suspended | Routes flap and packets are dropped on a host that is short of processor time |
| 61 | A restart of either end leaves about 5 s of its packets unknown to `neap sla` | `neap sla` leaves gaps around restarts, and among hundreds of nodes |
| 62 | A restart loses a neighbour's packets if that neighbour stands still for over 0.9 s | A restart loses packets if a host or its disk stalls |
| 63 | What no command has confirmed may miss the disk | The latest state can miss the disk |
| 64 | One policy that both changes tags and meters one of two parallel tunnels | Fixed by 5d2702a8: `neap apply` refuses such a policy. What `--force` does is a limit in `design/rules.md` |
| 65 | A flow with `never` or `within` that has waited for a path stays late | Traffic with a rule recovers more slowly |
| 66 | `neap drain` counts on room that a rule forbids | Traffic with a rule recovers more slowly |
| 67 | A restart holds packets for half a second | A very large node holds packets longer when it restarts |
| 68 | After a sole relay's crash | After the crash of a sole relay, its traffic is lost for seconds |
| 69 | A restart loses packets | A restart loses packets if a host or its disk stalls |
| 70 | Detoured flows lose a second more | A restart loses packets if a host or its disk stalls |
| 71 | A restart on an overloaded host can lose packets sent to that node | A restart loses packets if a host or its disk stalls |
| 72 | A far sender loses a few packets | A restart loses packets if a host or its disk stalls |
| 73 | A relay without `state_dir` misleads others' detours for seconds | The latest state can miss the disk |
| 74 | Catching up after a restart drops packets | Catching up after a restart overloads a nearly full tunnel |
| 75 | Catching up on a full tunnel takes twenty times as long as the wait | Catching up after a restart overloads a nearly full tunnel |
| 76 | A sender that stalls for over a second can change a network's gateway | A sender that stalls or restarts can choose the wrong gateway |
| 77 | A few new anycast flows go to a drained node | A sender that stalls or restarts can choose the wrong gateway |
| 78 | New anycast flows wait for a second | A sender that stalls or restarts can choose the wrong gateway |
| 79 | Sparse anycast UDP sessions can change their node | Moved as a limit to `guide/anycast.md` |
| 80 | UDP queries other than DNS stay on a drained anycast node | Moved as a limit to `guide/anycast.md` |
| 81 | A leaf with one gateway is dark for 2 s more after that gateway's crash | After the crash of a sole relay, its traffic is lost for seconds |
| 82 | One clone in 32 is not turned away | Moved as a limit to `guide/encryption.md` |
| 83 | `neap sla --fleet` is slow among hundreds of nodes, and can give some up | `neap sla` leaves gaps around restarts, and among hundreds of nodes |
| 84 | A full pool frees a dead member's place some seconds after `gone_after` | Moved as a limit to `guide/pools.md` |
| 85 | Relief moves about 4,000 routes a second off a tunnel | An overload by thousands of routes takes seconds to clear |
| 86 | With leaves, a cold start's first second loses 3 to 6% | An overload by thousands of routes takes seconds to clear |
| 87 | Among 5,000 simulated nodes at peak | An overload by thousands of routes takes seconds to clear |
| 88 | A thousand daemons on one machine | A thousand daemons on one machine break promises |

## Rates that the page no longer gives

| entry | rate |
|---|---|
| all of "Flapping" | About 3% of harsh simulated networks broke some verdict, and 12% with troubled hosts. |
| 14 | Leaving a relay that dropped only bound packets took 3.4 s. |
| 16 | Repair took over 10 s in up to one harsh simulated network in a thousand. |
| 26 | Locality broke for one flow in 1 of 140 simulated fleets under load, and for one or two in 4 of 40 whose new tunnels had faults. |
| 33 | On lines of 2 Mbit/s, 3 to 30% of such starts stayed in the overflow. |
| 36 | The thresholds of 6%, 8% and a fifth are those of the hold, in the promises. A route without new flows stays beside another node's new games, and loses to them. |
| 37 | A third to a half of the simulated networks that lose in bursts had a flap. |
| 50 | Copies overflowed the policer in about one start in four. |
| 74 | At 80% full, under one restart in a hundred dropped packets. |
| 83 | Among 900 daemons on one machine, a month took 79 s, and 63 nodes were unheard. |
| 87 | The largest site's death cut some flows off for 1.5 s, and overloaded tunnels for 3 to 5 s. |
| 88 | The site's return broke Repair under `--outage-probes heavy`, and [among 2,500 daemons](worlds-on-real-daemons.md) when the site's 123 shared eight cores. |

## What was added

These were known from runs, and missing from the page. One more, that `--config` repeated a token in its error, was fixed by 20841d88 instead.

| finding | where it is |
|---|---|
| Behind a shaper of 500 Mbit/s on saturated cores, the case of bug 1158 loses 20 to 30%. It passes at 5, 50 and 200. | the misjudged capacity |
| A socket that is bound to the uplink leaks packets for the host's own overlay address (bug 1681). | its own issue |
| `tidewell-churn` had an outage of 1.66 s. | slow repair |
| `tidewell-faults` with rules flapped and herded on one seed of three. | traffic with a rule |
| Idle tunnels without `bind` change their address behind a balanced default route (bug 1180). | one provider's failure |
| With XDP, scattered loss came once, 2 s after an end's restart. | the kernel's relay |
| `neap sla --fleet` through restarts leaves 12 to 19% unknown. | `neap sla` |
