# The node without I/O or a clock

## The problem
`Node` had 38 fields, which any of its 30 files could change. It read the clock, slept, sent and saved, so no test could make one.
Restarts, drains and the choice of gateway were tested only with real daemons. 82 such tests took 705 s one after the other, and most ran only two at a time.

## The design
| question | chosen | not built, and why |
|---|---|---|
| how effects leave | one queue of outputs. The core's packets are drawn from it one by one, each with a fresh time | a trait that the node calls. It hides the order of effects, and lets a part block |
| how parts share | each owns its fields, and is lent one `Context` | private fields on one type with many `impl` files. Child modules see them all, which was the problem |
| how state is saved | each owner sends its changes, and the store writes its own copy | a whole section at each save. The kernel thread's writes would then put new guards beside old nodes, and a kill would bring a withdrawn prefix back |
| the last waits of a stop | two more stages, with deadlines | sleeping, as before |
| `neap drain` in virtual time | a trait for the daemon, the clock and work side by side. Time passes only while all of a command's threads wait | a state machine for the command, which would rewrite its checks for the tests' sake |

The choice of state costs a third copy of the known nodes.
Slow work leaves as an output and returns as an input, as reading the history does. A handshake is already two steps, `vet` and `shake`, which can go the same way.

The node still reaches the system in three indirect ways. Through the plane's back end it reads counts of drops and a path's MTU, and opens a spare port.
`tunnel` looks names up on threads, and asks the kernel for source addresses. The WireGuard library reads the clock, so the tests replace `clock_gettime`.

## What it gave
| | before | after |
|---|---|---|
| the 53 tests that moved, one after the other | 516 s, of which 377 s were the 36 that ran alone | about 7 s of processor time, with 8 more |
| wake-ups of the control thread in 15 s, one idle tunnel, three runs | 164 to 168 | 166 to 168 |
| the same with 60 pings a second | 627 to 635 | 633 to 637 |

The wake-ups before are those of 0.3.0. All tests of `operate` passed unedited on the new crate before any was moved.

## Seeing the tests fail
41 mechanisms were switched off, one at a time, and each test failed for at least one. One switch failed nothing: the senders that `neap drain` adds for connections at another drained node.

Three tests were weaker than their names:
- Two tests of a drain's check passed with the check off, or without measuring again. The watch after the drain, or the rehearsal, fails with the same words. They now demand that nothing has changed.
- The drain that waits for connections took 74 s on real daemons, and accepted any error. That is about its own time limit, so it probably never saw the traffic return. It now demands the right error, and success when the traffic stays away.

## Wrong guesses, and what is left
- The first model of a host refused a lost prefix at once, and 18 of 26 tests got errors. A real host goes on routing it for 10 s, and every restart relies on that.
- A drain's ticket was a fresh reading of the clock. With one time for a whole turn, two requests would have shared one. Tickets now always rise.
- The loss of a packet in `a_restart_loses_nothing_of_flows_that_need_a_detour` had been put down to busy cores. It happens in virtual time too: 6 of 120 seeds fail it or its neighbour.
  In the four that were traced, the 20 ms queue overflowed while its capacity was being measured. In one, a train of 26 came 25 ms after a train of 8, whose queue had not drained. The tests are as strict as they were.
- Bug 455, open: `restarts_lose_nothing_beside_tunnels_that_are_overloaded_nearly_full_drained_slow_and_narrow` fails on 3 or 4 of 160 seeds, such as 232.
  In the three that were traced, the neighbour on the nearly full tunnel dropped 2 to 4 packets at its pace, about 1.2 s after the restart. Why its pace was under the load then is not known.
- A seed does not fix a run wholly, as the tunnels and the hash tables draw random numbers of their own.
