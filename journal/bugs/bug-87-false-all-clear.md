# `neap history` gave an all-clear for times that it knew nothing about

**Found by** the check of answers and input at 0d14617, by a model that had not written the code.

**How it showed.** A relay had dropped half of a flow. After the address moved, the peer was renamed, or a node restarted, the same question found no trouble and no gap. So it did for a time in which all nodes were dead.

**Cause.** No record was read as no trouble, and today's names, next hops and servers stood in for those of the time.

**Fix.** Each node now says what it cannot vouch for (`history/recall/gaps.rs`): a time before its history begins or has rolled over, one that no later entry of the same run follows, entries that were left out, a next hop that a restart hides or whose change is not written yet, and a tunnel that was not up yet.
The asker keeps the spells in which a prefix had no known node, and makes an entry when it returns at another. A peer's new name is an entry, and entries are matched by today's names.

**Test.** `operate/vouching.rs` on real daemons, all of which failed before, and `a_time_that_the_entries_cannot_vouch_for_is_a_gap`. One assertion in `operate/causes.rs` asked for the all-clear an hour before the daemons started. It now asks for the gap.

**Cost.** A question about a time before a restart of a node on the way is usually answered as incomplete. The files have a new kind of entry, `renamed`, which older releases skip.

**Considered.** Matching a renamed peer by its neighbour needs no new entry, but blames a parallel tunnel. Writing every first route after a start would close most gaps, at 900 entries a start.

**The files of 0d14617** show neither a rename nor what a full disk lost. So a time in one of its runs is a gap, going by the version in the run's `started`. So is a past run whose `started` has rolled out. The entries still show. Cases of the same test, and `a_past_run_whose_start_has_rolled_out_may_have_been_an_older_releases`, cover that.

**Later.** `history NAME --local` lacked the entries from before that node took the name, and so did `--tunnel`. They now match by the node's id and the tunnel's former names too (`a_node_or_a_tunnel_keeps_its_entries_when_it_is_renamed`, written with the fix).

**The fix caused a bug.** The tester of these fixes, a Claude model, found that a longer prefix which came and went was credited with all earlier times, since only its going made an entry. Now neither does while it is idle, and its lifetime is a gap: `a_longer_prefix_that_came_and_went_is_not_credited_with_earlier_times`.

**Two more from the same tester.** A relay of 0d14617 names no gaps, which was read as having none. Its answer is now a gap in itself (`a_node_that_does_not_say_what_its_history_lacks_gives_no_all_clear`).
And a full disk can have room in one file's last block and none in another's. So a run's `stopped` was saved and vouched for entries that were lost. The four files are now written together or not at all, and a run without a `stopped` does not vouch for the minute before its last entry. `entries_that_a_failing_disk_and_a_restart_lost_are_a_gap` failed before.

**The same kind, found by reading.** Entries that made way in memory were forgotten once the disk was back and the daemon had restarted. Those that a stuck disk refused were counted under the last ten seconds alone. A count now says how long it spans, and counts that are not written yet are used too. A step in loss or queue that was left out is taken again, since it may last far beyond its gap. Only the first of these has a test, in `history/ring.rs`.

**Their cost.** One file that cannot be written keeps all four in memory. While any node on the way runs 0d14617 there is no all-clear.
