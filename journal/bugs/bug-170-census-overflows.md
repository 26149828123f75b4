# Bug 170: a census of many large answers called sound nodes "not answering"

**Found by** following up a lead from the check of answers at 0d14617, by a Claude model.

**How it showed.** With 400 routers in virtual time, answers of about 3 kB and an asker behind one tunnel, 58 nodes were missing. It was not seen on real daemons, whose answers at 900 nodes are about 1 kB.

**Cause.** The asker awaited a fixed number of nodes, whatever the size of their answers. Those overflowed the queue of its tunnel, and the second try did the same.

**Fix.** Once answers average two parts, or any has been missed, only as many nodes are awaited as have answers that fit the queue.

**Test.** `many_large_answers_all_reach_an_asker_with_one_tunnel`, which failed before.

**Cost.** A census in which some hundreds of nodes never answer takes a further 0.7 s for each 192 of them.
