# Bug 675: restarts among many prefixes sometimes lost packets

**Found by** the Claude model that measured [a large hub](../a-large-hub.md), on a crowded machine, with no counters taken.

**How it showed.** Three flows of twelve lost 0.42 s once, and two other runs lost 30 and 70 packets. 87 reruns lost none.

**The search.** Many prefixes and a crowded host both make turns long. So a test puts one long turn of the control thread at every 7 ms of a restart, while forwarding goes on.

| whose turn | how long | lost | cause |
|---|---|---|---|
| a neighbour's | 0.4 s | 0.1 s, and 0.4 s with a turn of 0.7 s | The stop waited only 250 ms for the pause, and not at all for a link that had fallen silent. The neighbour went on sending. |
| the new daemon's | over 1 s | all that was waiting | The lines took the gap for a pause of the node, and were emptied. |
| the same | | all that came with the greeting | Packets for the host waited only 1 s for their epoch. These are the stale drops of [bug 703](../data-behind-a-goodbye.md). |
| the old daemon's | over 1 s | a few | The neighbours gave their pause up. |

The first fits the original loss: only one neighbour's flows, and all alike. **That it was the cause is not proved.**

**A wrong guess.** The device's 2,048 packets last 0.68 s at the script's rate, which is near the waits of the lossy runs. But the device is unread for only part of a wait.

**Fix.** The stop waits 0.9 s for each link that was live when it asked. A pause holds for 4 s. A waiting packet is dropped only at its own deadline, and those for the host wait as long as those from it. The log names a peer that has not paused, and what the new daemon has dropped.

**Tests.** `a_long_turn_of_a_neighbour_loses_nothing` and `a_long_turn_of_the_old_daemon_or_the_new_loses_nothing`, which failed before.

**Cost.** A neighbour that dies just then holds the restart up for 0.9 s.

**Left.** A neighbour's turn of over 0.9 s (`nor_does_one_of_over_a_second`, expected to fail), since neighbours of 0.4.0 keep their pause for only a second. A turn of 1.5 s in the old daemon, which ends its epochs, still lost 8 packets.

**A silent neighbour.** The tester of the core, a Claude model, found that a stall of 0.45 s still lost all that a neighbour sent, if it began so early that its link was suspended. The stop now waits for every link that is in an epoch, and the tests' long turns begin up to 0.4 s sooner.
Packets *to* that neighbour were still lost while its link was suspended, as the stopping node finds no way round. They now wait too: `packets_for_a_neighbour_that_falls_silent_during_a_stop_wait_for_the_next_daemon`. The tester's script still fails. It loses up to one of those, where it lost 22, and up to 11 that the stalled node sends to a third just as it wakes.

That wait was suspected of slowing a stop under load. With 8,000 packets a second each way, nine restarts of a real daemon lost none and stopped in 2.55 s, as 0.4.0 does, also beside a dead neighbour.

`a_turn_of_two_seconds_in_the_old_daemon_loses_nothing` is expected to fail too.
