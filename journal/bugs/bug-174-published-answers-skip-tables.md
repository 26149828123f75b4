# Bug 174: a published port's answers skipped the host's other tables

**Found** by a tester of the fixes, a Claude model that had not written the code. The fix of bug 130 caused it.

**How it showed.** With a `table` of the operator's and an exit, answers to a caller behind a VPN went to the provider in the clear. With the rule `not fwmark 78 lookup 78`, answers to the Internet took the exit.

**Cause.** The mark 79 jumped behind all the host's rules, where only `table` and the main table were tried. A rule with a condition got no jump at all.

**Fix.** The answers jump to a free priority just before the host's next rule, look in `table` without its exit, and go on. If no priority is free and the host's rules only name tables, those are copied to the end. The rule for all but the mark 78 is treated as a plain one here.

**Still open.** With no free priority and a rule with a condition behind, there is no jump, and the answers take the exit, as on 0d14617. The lookup cannot stand before the operator's rule, as `ip rule delete lookup 78` would then remove it in place of theirs. Marking by a connection's origin mended it and leaked: see [bug 130](bug-130-published-port-leaks.md).

**Tests.** `a_published_ports_answers_follow_the_hosts_other_rules_behind_the_operators_table`, which failed before. `a_published_ports_answers_follow_a_rule_with_a_condition_right_behind_the_operators_table` is expected to fail.

**Mended since** by [steering by marks](../steering-by-marks.md). Nothing above is expected to fail any more.
