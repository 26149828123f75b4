# 117. A local user who held the keeper's socket name spoiled every restart

Fixed. Found at 0d14617 by the first test of the operator's tools, by a Claude model that had not written the code.

**How it showed.** With another program on the abstract socket `neap/keeper`, a restart took 1.1 s, lost packets and gave programs errors.

**Cause.** An abstract name has no owner. The daemon also waited for an answer before it looked whose socket it was.

**Fix.** If the name is taken, the keeper adds a random number to it. The next daemon finds such names in the kernel's list of sockets, and passes over other users' without waiting.
The plain name stays in use where it is free, so that a daemon of 0d14617 finds the keeper after a downgrade. Keeping the name in the device's alias was the first idea, but operators may use that.

**Cost.** Each start reads `/proc/self/net/unix`.

**Test.** `a_program_that_has_the_keepers_name_does_not_keep_it_from_running`, which failed before. It now restarts the node too.
