# An exit's client answered no SSH after a boot or on a new address

**Found by** the independent check `host` at 0c5338a0, by a model that had not written the code, and by the check `outside`.

**How it showed.** Port 22 was silent until a daemon ran.

**Cause.** Answers needed a rule for their address, or tracking, which counted as off at a boot.

**Fix.** As [864](bug-864-ipv6-udp-server-silent.md). At a boot all interfaces, and those to come, also count marks in their reverse-path filter. A tester found that a rule for the operator's table came too late, so its priority is remembered.

**Test.** `they_answer_from_a_boot` and `they_answer_on_an_address_that_no_daemon_has_seen`.

**Cost.** None. It does not help if that rule has no fixed priority below 32,700.

**Fixed since** for such a rule too. The kernel puts it before any rule of ours, so no answer can jump over it. The boot's guard therefore leaves a hole for the Internet in the operator's table, and leads that traffic to the sink by rules of its own. `they_answer_from_a_boot` has that case, and checks that routes alone still refuse calls.

A tester, a Claude model, showed that a later rule of the operator's took calls out through that hole after a flush of the firewall. So there is no hole beside another such rule, and `a_host_with_such_a_rule_answers_from_a_boot` is expected to fail.
