# `neap reload` returned before the change was in force

**Found by** the check of the host, gateways and exits at 0d14617, by a model that had not written the code. The check of the operator's tools found the second case.

**How it showed.** A network that was taken out of `protect` went on leaving in the clear for 10 s. Prefixes that `accept` newly let in had no routes yet.

**Cause.** Holes in an exit's route lingered like the fence. And the answer came once the control thread had the configuration, before any route followed.

**Fix.** Holes go at once, and so does the fence inside `announce_via_default`. The control thread publishes its prefixes before it answers, and the answer then waits until the kernel thread has installed every route, without gathering.

**Test.** `a_reload_returns_only_when_the_kernel_has_the_change`, on real daemons. It fails on 0d14617.

**Cost.** A reload takes as long as its routes do.
