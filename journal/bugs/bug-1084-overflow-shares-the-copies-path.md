# Bug 1084: protected flows that overflowed took their own copies' path

**Found by** the tester of the core, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**How it showed.** Ten flows slightly exceeded the fastest path. Two or three went by the relay of all copies for minutes, beside an idle third path, and its death lost both.

**Causes.** A shortcut ignored the copies' path. And that path was chosen to be apart from the busiest one alone.

**Fix.** Protected flows that are split take no shortcut onto it, unless Locality needs that. The choice of a second path counts the others that they take. If they move at the instant at which it is added, it is chosen again as the standby. `neap flows` names a relay that any of them shares.

**Test.** `flows_that_overflow_the_first_path_stay_apart_from_their_copies`, which failed without the rule for shortcuts.

**Cost.** Such flows may take a path that is up to 1.8 times as slow as their copies'.
