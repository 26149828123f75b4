# Bug 1021: a drained node's restart lost its far senders' packets

**Found by** the seeded test of planned work, `restarts_drains_and_reloads_lose_nothing`, written by the Claude model that then made the fix. The manual admitted it.

**How it showed.** 37 of 200 seeds lost up to hundreds of packets, if a node was drained first and then down for over a second.

**Cause.** Its record was the same when it stopped, so only its neighbours knew of a restart.

**Fix.** A drained node says that it is stopping, unless its drain is under 3 s old. One that loses its route is awaited for 4 s in any case.

**A mistake on the way.** The first version took every loss of a drained node's route for a restart. The tester of the fix, a Claude model, showed that a relay's death then held even protected packets for 0.5 s. `a_relays_death_is_hidden_though_the_destination_is_drained` failed with it.

**Test.** The seeded test, which passes on 200 seeds.

**Cost.** A drained node that is gone for good keeps its unshared prefixes 3 s longer.

**A cut of the last tunnel.** That tester also found that a cut of a protected flow's last tunnel to a drained node cost a second, as in 0.4.0. The first guess was the detour, which the core keeps as for a restart. But the sender ended its sessions, and so its copies, as soon as a drained node had no route for a moment. It now does so only if the node has just said that it may stop. `so_is_a_cut_of_the_last_tunnel` failed before.
