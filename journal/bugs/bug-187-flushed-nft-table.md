# Bug 187: `nft flush table inet neap` was never mended

**Found** as a lead by a tester, a Claude model that had not written the code, and confirmed on real daemons by the test.

**How it showed.** Beside an exit, published ports stopped answering until the daemon was restarted.

**Cause.** The daemon asked only whether the table was there. That flush leaves it, without rules.

**Fix.** It asks for the table's first rule.

**Test.** `a_published_port_answers_its_callers_also_after_the_firewall_is_reloaded` now flushes that way too, and failed before.
