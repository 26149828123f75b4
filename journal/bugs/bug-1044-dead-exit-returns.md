# A dead exit returned at each change of its firewall

**Found by** the tester of the seal's fixes, a Claude model that had not written them.

**How it showed.** With a change every 5 s, 97% of the pings were lost beside a sound second exit.

**Cause.** Each change wiped the counts of marks before they could decide. Following maps too, so that an exit would not miss a new mark, had made that common.

**Fix.** Trials rest for 20 s, and then four times as long each, up to ten minutes. Maps are no longer followed, so `an_exit_that_has_withdrawn_returns_when_a_map_gives_its_clients_another_mark` is expected to fail.

**Test.** `it_does_not_return_for_each_unrelated_change_of_its_firewall`.

**Cost.** Each trial still loses some seconds of traffic, and a real failover can wait for the next trial.

**Since then** the exit [asks its firewall with probes](../an-exits-way-out.md). There are no trials, so a dead exit stays away and a mended one returns in a second or two. Both tests pass.
