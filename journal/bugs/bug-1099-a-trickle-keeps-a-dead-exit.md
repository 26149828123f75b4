# Bug 1099: a trickle keeps an exit whose uplink is dead

**Found by** a tester of the fixes, a Claude model, on real daemons, in three runs of three. It came with 56591bca.

**How it showed.** An exit marks by destination, and sends DNS by a second uplink. The first dies, and its client stays dark beside a sound exit.

**Cause.** Where no probe resembles the clients' traffic, `Usage::review` counts every mark that was ever served, however little it carried.

**Fix.** The case in which no probe resembles the traffic now has one rule, in `trial.rs`: the exit withdraws when its lost ways get most of the packets, both in all and since their loss. It returns with such a way, and on trial after 30 s, 2, 8 and then every 10 minutes. Nothing is forgotten meanwhile.

| case | verdict |
|---|---|
| The main way dies beside a trickle | Withdraws, as both counts agree. |
| The trickle's way dies at a quiet time | Stays, by the count of all packets. |
| The firewall fails over, perhaps leaving a flow behind | Stays, by the count since the loss. |
| It fails over after the exit has withdrawn | Returns at the next trial, or at a restart. |
| Packets are refused on purpose | Stays, as their mark has never served. |

A route without a carrier still answered the kernel's lookups, and so counted as a way. That had the same effect, and also kept an exit away for good after a failover. Such a table is now closed.

Either count alone fails a row of the table. Probing the clients' real destinations would need no trials, but was dropped on paper: each packet would update a set, and the state would hold what people visit. The first version rested for another 30 s after a restart, as real daemons showed.

On real daemons beside a second exit, the client was dark for 2.5 s after a lost route and 1 s after a lost carrier. Before, it was dark until the run ended.

**Test.** `a_trickle_by_another_mark_does_not_keep_such_clients_on_a_dead_exit` and those behind it, and `an_exit_that_marks_by_destination_follows_its_main_way_whatever_a_trickle_has_taken`.

**Cost.** Each trial of a dead exit loses a second of traffic, or 20 packets if that is more. A failover that takes seconds, to a mark that has carried less, now withdraws the exit for 30 s. One to an unused mark did so before: `a_failover_to_an_unused_mark_ends_the_outage_at_once` is expected to fail.

**Since then** the counts are saved, and [a few real calls are probed](bug-1114-a-monitor-withdraws-an-exit.md) after all.
