# Tests that failed by chance

**Problem.** CI failed on a commit that had passed. We ran the real-daemon test programs in loops, up to twenty at a time on 8 cores and three on 2, and read every failure.

## Faults of the daemon

The kernel acknowledges some changes before a worker of its own has finished them, and that worker needs the routing lock.

| what was late | what happened | runs that failed, before and after |
|---|---|---|
| the local route of an IPv6 address, even with `nodad` | `neap reload` returned, and the next ICMP error for that address was dropped | 12 of 40, 0 of 38, side by side |
| the queue of a persistent TUN device that has its carrier back | a restarted daemon called its neighbours reachable, and the kernel dropped the first packets | 2 of 86 whole programs; too rare to compare |

Both now end in one wait in `readdress`. Our first guess for the former was the 20 ms by which prefixes are published late, but the counters showed that both packets had reached the daemon.
Alone, the test passed 240 times, even beside loops that made interfaces. It failed only when 32 tests began together. The second cause is read from counters and from how the kernel works: 170 short runs did not bring it back.

A storm of announcements on a tunnel of 64 kbit/s looks like loss and like a hole, and what was sent to find out kept both true. Each step, with 20 to 100 copies of the test at once:

| change | runs that failed |
|---|---|
| none | 20 of 20 |
| padding slows down with the budget for announcements | 3 of 24 |
| so do size probes | 1 of 40 |
| a link gets the longer patience after one failed trial | 2 of 160; elsewhere 7 of 218 |
| a trial ends when a full queue passes no segment at all | there, 1 of 384 |

It still failed in 2 of 50 whole programs, and we blamed loss and holes again. Counting the tunnel's packets by kind showed 10 kB/s of trains on its 8 kB/s: the storm's queue called for a train,
whose eight cars made the queue that called for the next. Failures were too rare to compare, so we compared the wait for the last record, which may take 30 s:

| trains on a tunnel whose budget is cut | copies | median wait | longest | waits over 20 s |
|---|---|---|---|---|
| as on any other | 60 | 12 s | 30 s | 8 |
| only if anything is asked of it | 80 | 10 s | 15 s | 0 |
| only if 400 kbit/s are asked | 100 | 11 s | 15 s | 0 |

The last ends the trains that were left, which did not change these waits. The tunnel is still called lossy meanwhile.

A deleted route was once not withdrawn from a table that churned. A route left the mirror only on a notice, or after a dump that nothing disturbed. Churn overflows the socket for notices and disturbs
every dump, so the route stayed for good. The test now pauses the daemon to lose the notice: 3 of 3 failed, and then 0 of 6. On a busy machine it passed either way, as the churn stalls there.
A route now also leaves once twelve dumps in a row lack it. Working out from the order of a dump which routes it may have skipped would be exact, but leaves those at a datagram's end in doubt for good.

All twelve flows sometimes left a tunnel that six overfilled, in three tests. We blamed starved daemons, and then a wrong capacity. Starving them only made it likelier, so we used that: twelve short runs at a time on a busy machine.
The auction's inputs then showed the owner's load right, and the ingress's flows at a third to a half of their rates, rising as `x / (x + 150 ms)`. Each flow had sent a first packet and paused, as after a handshake,
and was metered across the pause. The excess, counted in such flows, was all of them. A pause among a flow's first eight packets now starts its window anew: 38 of 84 runs moved all twelve before, and 0 of 36 after.
The simulator could not show this, as its flows have no opening.

## Faults of the tests

| test | cause | remedy |
|---|---|---|
| cross traffic's share of a full queue | Probes came every 0.8 ms, and the queue's packets take 1.6 and 9.6 ms. So the wait from a free place to our next probe stayed as it began, and our share lay anywhere from 0.24 to 0.5. A sixth of the runs failed | random arrivals, which get a quarter; the same bounds |
| that, and others with loss under babeld | it gave up the only route when hellos were dropped | routes put in by hand |
| no ping is lost | ping waits twice its longest round trip for the last answer, and with `-w` it may count 101 of 100 | the kernel counts |
| a full disk | an entry from the storm passed for the repair, 2 s before the storm's last entries were written | wait for the entry that must come last |
| a step in loss after a flood | a flood's loss that is counted once takes up to 37 s to fade | a tunnel of its own |
| a narrow tunnel sheds | between namespaces three hops can seem as short as one, and the route never used that tunnel | the other way is taken down once |
| backed-up tunnels | root's send buffers of 64 MB did not always fill before the flood was held back | the daemon is refused them |
| a cut detour hits only its own flows | Seven flows come back and overflow the tunnel. In one run in eight, its queue drops packets that came 3 to 7 ms before any that waited long enough for the lab to call it crowded, so the five that stayed count as hit. Widening that excuse would loosen the judge | ask the ingress how many had left, with the same bounds; all of those must be hit |
| everyday tools | the client came before the server | wait for it |

## Priority

Beside a load of 90 on 24 cores, the daemons of the cut detour waited for a core over 80% of the time, and all twelve flows went dark. The manual asks for nice -10 on a busy host, so the tests now take it.
We first gave it to the daemons alone. That starved the tests' own middlebox into a queue of 300 ms, which the daemon rightly paced: a test that had not failed in 22 runs failed 12 of 100. Now all of a test has the one priority.
Running a scenario again when the lab calls it invalid was not tried. It would hide a daemon that starves itself.

Priority is no help against other copies of the tests. A scenario still plays in real time, and can fail on a machine that is asked for several times its cores.

## One sandbox

The daemon's tests held namespaces with `unshare` and entered them with `nsenter`, because a process with threads cannot enter a user namespace. A constructor now enters the lab's sandbox before the harness starts any.
A runner in `.cargo/config.toml` would have wrapped every test program, and taken real-time priority from the lab.

## Turns

CI took over 25 minutes, 770 s of them in `operate` and 300 s in the lab's `run`. Tests that count every packet ran one at a time, and each that waited for its turn kept all others from starting.
A test now joins those of its kind whoever waits, and one such test runs for every 16 cores. Two cores still get one at a time.

More at once would be faster, but namespaces share the kernel's routing lock. Four at a time on five cores of a busy machine, beside other tests, 3 of the first 133 runs failed, all in a minute in which those cores were saturated.
The test that allows a restart 300 ms failed once beside a build. So it and three others with short limits still run with no other test.

`ping -i 0.004` spins while it waits, so each test of `causes` takes most of a core. Copies of those overload a machine far sooner than their traffic suggests.

## Tests of capacity on other seeds

These are deterministic, so they cannot fail CI by chance, but a change to the core draws them anew. With the rig's seeds shifted ten times, each shift failed one to six of the 37 tests, and twelve failed at least once. None of this is mended.

| test | shifts that fail | how |
|---|---|---|
| `an_overload_is_known_in_a_third_of_a_second` | 8 | 0.45 to 1.4 s, always at three times the line's rate |
| `a_delay_that_keeps_climbing_does_not_walk_a_limit_down_under_the_traffic_that_fits_it` | 8 | 16.7 to 17.9 Mbit/s |
| `a_load_that_creeps_up_is_measured_before_it_overflows` | 5 | mostly not measured in time |
| `tunnels_behind_one_policer_are_joined` | 5 | |
| eight others | 1 or 2 | |

## Tests of restarts on saturated cores

Four tests had each failed once. A Claude model ran ten copies at once on four cores, beside four busy loops at the tests' own priority, and then eight beside loops at the usual one.

| test | saturated | busy | cause |
|---|---|---|---|
| `a_restart_loses_nothing_of_flows_that_need_a_detour` | 0 of 25 | 1 of 53 | see below |
| `..._whose_own_tunnel_is_the_slower_way` | 3 of 56 | 0 of 27 | the daemon paced a tunnel at about its load, and dropped the rest. We take it that the threads of the delay line were starved, which makes a real queue. Not mended |
| `..._drained_tunnel_in_either_direction` | 0 of 22 | 0 of 25 | not found; [bug 238](bugs/bug-238-restart-uses-drained-tunnel.md) had it |
| `what_has_waited_for_a_restart_overflows_no_tunnel` | 0 of 23 | 0 of 26 | not found |

Real-time priority for the delay line made things far worse: 19 of 33 runs failed, with daemons that stalled until their sockets overflowed. That was undone, but it showed [bug 255](bugs/bug-255-slow-goodbye-records-losses.md), a fault of the daemon that failed the first test.

That test's other failures were drops in its tunnel's queue of 20 ms. With each train logged, they came with a train, which a busy host makes longer, or with none, which we take for a stall. Both happen without a restart, and the first is a known issue of measuring.
So the test rested on a fast machine. It and its twin now have a queue of 100 ms, with the same load and no loss allowed; the twin had allowed nine packets. A deep queue would hide a moment without the detour, so they also check that no second stream sends one packet by the full tunnel.
They then passed 110 of 110 runs, ten at once on busy cores. But a reviewer found them weaker, as they missed a burst of under 100 ms, and the old ones not shown to be wrong, as those drops are Neap's own. So both old tests are back unchanged, and may still fail on busy cores. The new form stands beside them as `a_restart_of_either_end_sends_no_packet_of_a_detour_by_the_full_tunnel`.

Later, beside other people's work in namespaces, `..._whose_own_tunnel_is_the_slower_way` failed 3 of 60 runs in another way. The next daemon's first line came 1.3 to 2.6 s after the last one's goodbye, and the four streams overflowed the device's 2,048 packets. We guess at the kernel's routing lock, but did not trace it.

## A guard that drew traffic for a moment
`a_new_policy_announces_no_suspended_exit_again` failed once in CI, and in 9 of 150 runs afterwards. Eight copies on one core failed in 25 of 80, which is the quickest way that I know to widen such a race.

I first took it for the test's own race, in which `ip monitor` sees a late deletion. Printing what the monitor saw showed a true fault. A guard that is being lifted waits for the prefixes inside it, in the set of broken blocks. If it was touched again meanwhile, it was taken for such a block, and got a route into the device. A member of that set now keeps the routes that it has.

## A counter that the kernel's relay passed by
`why_gives_each_flow_the_path_that_its_packets_take` counted packets in a relay's firewall. The kernel relays past that, so the test saw them only in the 0.6 s for which a surge closes a tunnel to the kernel, and missed that about one time in ten. It now counts them at the next node. With ten copies at once it still failed 3 of 40 times, as the shaper of 10 Mbit/s was measured at 4 to 6 and all flows left it. Two at once passed 50 of 50.

## Five runs of CI, and five different failures
Whole runs of `operate` seldom failed twice in the same way, so we used three ways to make races likelier.

| way | what it found |
|---|---|
| the whole program on six cores, beside other work in namespaces | late IPv6 addresses, and four other faults of tests |
| 8 to 16 copies of one test or module | [bug 1601](bugs/bug-1601-reachable-before-its-packets-pass.md) and [bug 1602](bugs/bug-1602-a-peer-does-not-tell-of-a-revocation.md) |
| a preloaded library that delays the kernel thread, the log and the disk at random | [bug 1603](bugs/bug-1603-the-seal-follows-a-bypass-late.md), and one test |

Delaying the tests' own commands found nothing in one run. CI's own failure was [bug 1600](bugs/bug-1600-a-floating-address-held-for-a-moment.md).

| test | cause | remedy |
|---|---|---|
| seven with IPv6 | One worker of the kernel makes the local routes for all namespaces, even with `nodad`, and was over 3 s behind | `World::run` waits for those routes |
| what a restart hides | The route's first metric was 502 ms. Its fall made an entry, so the history rightly knew the way | stage it again; 7 of 40 failed before, and 0 of 50 after |
| a silent cut | The far end of a tunnel came back 2 s after the near one, in the middle of the game | wait for both |
| a deleted rule, and the mark | The daemon had yet to read a rule that the test had added | wait until it has |
| a restart with a range | It counts every packet, but ran beside 31 others, and its start waited 1.2 s | a turn of its own |

Two tests of paused processes once failed in the same seconds, as if the processes had been continued. The shell that had started the loop ended just then. Loops in a session of their own did not show it again.

### Beside the fixes to 0.5.0

These failed while the machine had a load of 60 to 200 on 32 cores.

| test | cause | remedy |
|---|---|---|
| XDP's share of a flow | [surges](kernel-relay-through-a-surge.md) | mended in the daemon, but it has failed once since |
| `routes_go_to_the_chosen_table…` | A restart's routes are now hidden from other routing daemons until their node is heard, and the test counted them by protocol | it waits for that, and then asserts the same |
| `ends_that_restart_together…` | Each start stood for 1.3 s after its first line, which we take for the routing lock | none |
| `a_restart_holds_no_packet_for_over_300_ms…` | not traced again; see below | none |
| `full_packets_cross…`, once in 92 runs, and `a_full_disk_harms_no_routing…`, once | The output was lost | none |

Three more failed in a run that had only the tests in virtual time beside it, and for a minute a second copy of `network`:

| test | cause | remedy |
|---|---|---|
| `both_kinds_of_peer_mix…` | [bug 1932](bugs/bug-1932-a-first-packet-waits-for-the-compiler.md) | mended in the daemon |
| `the_network_stays_in_the_overlay…` | `neap lift` found the port taken just after the daemon's exit. From reading, a child that syncs a file still had its copy | `lift` waits a second for the port. A start has the same race |
| `a_drain_that_fits_on_idle_tunnels…` | It failed during that minute, and was not traced. It then passed six times of six | none |

The test of 300 ms failed too, and then twice in three beside the simulator's tests, with up to 514 ms. With idle cores it took 478 ms, and the release build of 0.5.0 took 448. The search of random networks now draws far more seeds before it is sure, so it had come to overlap that test. `./check` therefore starts `network` and `operate` only when the simulator has finished. That changes no test, and does not make a start faster on a busy host.

### The 300 ms of a restart
At a round trip of 200 ms the limit is 500 ms. `perf` showed where the time goes on a busy machine:

| part | ms |
|---|---|
| two round trips, less the time that overlaps the start | 386 to 397 |
| the old daemon's exit | 7 to 13 |
| the test notices that | 7 to 21 |
| the new daemon's start, if the routing lock is free; no part of it stands out | 34 to 52 |
| each wait for that lock, where there was a long one | 110 to 420 |

Every traced run over the limit had waited for the lock. A start takes it over a dozen times, for the device and for the list of interfaces. The kernel holds it through a grace period whenever any namespace attaches or drops a tcx link.
A third of those calls could go, but one is enough to fail. To need none, the interfaces would have to pass in the handover, and the take-over run beside forwarding at every restart. That is not built.
Tests that time the kernel now wait until the earlier tests' keepers and namespaces have gone. That this was the cause of the failure in CI is not shown.

`why_gives_each_flow_the_path_that_its_packets_take` passed 32 of 32 runs with eight copies on six cores, and failed 5 of 42 with fourteen on two, where the daemons waited for a processor. It is unchanged.
