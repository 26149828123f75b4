# Bug 1718: `neap drain` passed on the only exit that worked

**Found by** a Claude model's check of the edge of 0.5.0.

**How it showed.** The client knew that the standby failed its check, but had been quiet for 30 s.

**Cause.** Only the nodes with traffic on the map were asked for their next exit.

**Fix.** The drain of an exit that has a rival asks every live node.

**Test.** `so_is_one_whose_client_has_sent_nothing_for_minutes`.

**Cost.** One question to each node. One that does not answer makes the verdict unknown.
