# Bug 206: traffic for a new exit waited behind what had been meant for the dead one

**Found** by the seeded test of upheavals, which failed in about half of its runs, and traced by a Claude model that was tightening that test.

**How it showed.** A client had just restarted, and its exit was killed. It took the other after 6.5 s, but pings were then over 0.3 s late until the 10 s were over.

**Cause.** Three fixes met. A node that has just restarted keeps packets that have no route, an exit is awaited for 4 s (bug 150), and what has waited is made up for over 5 s (bug 50).
The packets for the new exit joined the line of those for the old one.

**Fix.** Each node's packets have a line of their own, as those of anycast nodes had since bug 176.

**Test.** `the_same_holds_while_the_hub_loses_its_way_and_the_client_its_state` failed in 4 of 8 runs of its first steps before.

**Cost.** The old line's packets may come after newer ones. Their connections have changed their exit anyway.
