# `neap history` gave an all-clear for times that it knew nothing about

**Found by** the check of answers and input at 0d14617, by a model that had not written the code.

**How it showed.** A relay had dropped half of a flow. After the address moved, the peer was renamed, or a node restarted, the same question found no trouble and no gap. So it did for a time in which all nodes were dead.

**Cause.** No record was read as no trouble, and today's names, next hops and servers stood in for those of the time.

**Fix.** Each node now says what it cannot vouch for (`history/recall/gaps.rs`): a time before its history begins or has rolled over, one that no later entry of the same run follows, entries that were left out, a next hop that a restart hides or whose change is not written yet, and a tunnel that was not up yet.
The asker keeps the spells in which a prefix had no known node, and makes an entry when it returns at another. A peer's new name is an entry, and entries are matched by today's names.

**Test.** `operate/vouching.rs` on real daemons, all of which failed before, and `a_time_that_the_entries_cannot_vouch_for_is_a_gap`. One assertion in `operate/causes.rs` asked for the all-clear an hour before the daemons started. It now asks for the gap.

**Cost.** A question about a time before a restart of a node on the way is usually answered as incomplete. The files have a new kind of entry, `renamed`, which older releases skip.

**Considered.** Matching a renamed peer by its neighbour needs no new entry, but blames a parallel tunnel. Writing every first route after a start would close most gaps, at 900 entries a start.

**Left.** A node of 0d14617 names no gaps, and a rename that it made is in no file. `history NAME --local` lacks the entries from before that node took the name.

**The fix caused a bug.** The tester of these fixes, a Claude model, found that a longer prefix which came and went was credited with all earlier times, since only its going made an entry. Now neither does while it is idle, and its lifetime is a gap: `a_longer_prefix_that_came_and_went_is_not_credited_with_earlier_times`.
Still open from the same tester: entries that a full disk and a restart lost are not named as a gap, and neither is a relay of 0d14617.
