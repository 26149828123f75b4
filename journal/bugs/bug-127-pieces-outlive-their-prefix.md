# Bug 127: after a start without state, a prefix's pieces become prefixes of their own

Found by a tester of earlier fixes, a Claude model that had not written them. The fix of bug 102 caused it.

**How it showed.** A gateway routes a hub's wider prefix in pieces, and restarts without `state.json`. Its traffic for the hub's network is lost for 3 s at this and every later restart, and the pieces stay guarded when the hub withdraws the prefix.

**Cause.** Pieces were known only inside a saved prefix. Otherwise each was inherited, and saved, as a prefix of its own.

**Fix.** A piece's metrics say by how many bits it is longer than its prefix, so the kernel alone names the prefix. Telling pieces by their shape would take a neighbouring network for one.

**Test.** `the_pieces_of_a_prefix_go_with_it_after_a_start_without_state`, which failed before.

**Cost.** 0d14617 does not know those metrics, so going back to it needs the clean-up lines.
