# Bug 1056: a reload returned while the firewall's table was still missing

**Found by** the full test suite, in the new test of [bug 943](bug-943-flush-cuts-off-udp-caller.md), and traced by the lead developer, a Claude model.

**How it showed.** After `nft flush ruleset` and `neap reload`, a wildcard server's answers still took the exit, in 12 of 30 runs side by side. A moment later they were right.

**Cause.** After each write the daemon rests for ten times as long as that took, so that two programs cannot keep a core busy by undoing each other's work. A reload did not end that rest. We first suspected that tracking had lost the caller, but the table was simply absent.

**Fix.** A reload ends that rest, and those between two reviews of the rules and of the seal. The latter could keep a new rule of the operator's from counting, which made the test of [bug 1047](bug-1047-shared-next-hop-refuses-bound-call.md) fail now and then.

**Cost.** None is known.

**Test.** `a_wildcard_server_that_sends_first_after_a_flush_goes_on_answering_its_caller`, unchanged.
