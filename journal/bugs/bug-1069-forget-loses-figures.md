# Bug 1069: `neap sla ADDRESS` lost a forgotten network's figures

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**How it showed.** After `neap forget`, it failed, or gave only a wider network's site with no loss.

**Cause.** A node's former site was remembered with the networks that it still had. One that was forgotten, or had been gone for an hour, was no longer among them.

**Fix.** Every network that is no longer followed is remembered with its site.

**Test.** `an_address_keeps_its_figures_when_its_network_is_forgotten_or_has_long_been_gone`, which failed before.

**Cost.** Up to 128 prefixes for each such node in the state, for 36 days.
