# Bug 1099: a trickle keeps an exit whose uplink is dead (open)

**Found by** a tester of the fixes, a Claude model, on real daemons, in three runs of three. It came with 56591bca.

**How it showed.** An exit marks by destination, and sends DNS by a second uplink. The first dies, and its client stays dark beside a sound exit.

**Cause.** Where no probe resembles the clients' traffic, `Usage::review` counts every mark that was ever served, however little it carried.

**No fix is built.** The commit stays, since without it a working exit withdraws for good, even across a restart. Counting the packets that a served mark now loses should tell the two cases apart.

**Test.** `a_trickle_by_another_mark_does_not_keep_such_clients_on_a_dead_exit` is expected to fail.
