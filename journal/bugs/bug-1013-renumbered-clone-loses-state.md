# A clone that got a new id lost its state at its second start

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. The fix of bug 920 caused it.

**How it showed.** Its guards and a confirmed drain were gone, and 5 of 5 packets left in the clear.

**Cause.** It went on writing `state-OLD.json`, where no start looks.

**Fix.** It writes the file of its new id, and then removes the old one. A rename at the start would leave a file with the wrong id inside after a crash.

**Test.** `a_node_with_a_new_id_keeps_its_guards_its_policy_and_its_drain` has two more starts, and failed before.

**Cost.** None.
