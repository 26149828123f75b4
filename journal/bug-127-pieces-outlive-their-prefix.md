# Bug 127: after a start without state, a prefix's pieces become prefixes of their own

Open. Found by a tester of this round's fixes, a Claude model that had not written them. The fix of bug 102 caused it, and stays because that bug was a lasting black hole.

**How it shows.** A gateway routes a hub's wider prefix in pieces, and restarts without `state.json`. Its traffic for the hub's network is lost for 3 s at this and every later restart, and the pieces stay guarded when the hub withdraws the prefix. `neap forget` of each piece should end that.

**Cause.** `join_pieces` knows pieces only inside a saved prefix. Otherwise each is inherited, and saved, as a prefix of its own.

**Set aside.** Telling pieces by their shape would take a neighbouring network for one. A metric of their own is the next thing to try.

**Test.** `the_pieces_of_a_prefix_go_with_it_after_a_start_without_state`, which is expected to fail.
