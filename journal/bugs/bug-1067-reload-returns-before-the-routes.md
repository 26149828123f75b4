# A reload returned before flushed routes were back

**Found by** the tester of the host, a Claude model that had not written the code. 0.4.0 does the same.

**How it showed.** After repeated flushes, the overlay was still refused after 10 of 15 reloads.

**Cause.** Repairs that follow each other wait up to 200 ms. [The fix of 1056](bug-1056-reload-returns-before-the-repair.md) ended that wait only for the rules and the firewall.

**Fix.** A reload also runs a repair of the routes that is waiting. It starts none otherwise, as reading them all back is slow among many prefixes.

**Test.** `a_reload_returns_only_when_flushed_routes_are_back`.
