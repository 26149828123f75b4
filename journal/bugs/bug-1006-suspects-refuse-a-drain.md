# Bug 1006: a drain was refused for tunnels that the flows still crossed

**Found by** the independent check of the core, a Claude model, on real daemons. It came with the fix of bug 850, and was never released.

**How it showed.** After a verdict on one thin flow, `neap drain` found "no other way" for 10 to 15 s, or for a minute if that flow had ended.

**Cause.** At first every tunnel of a dark path is a suspect, even the sender's sole uplink. The check barred each one.

**Fix.** A node names only the suspects that its detours avoid, and none of a fault whose flows have all ended.

**Cost.** None is known.

**Test.** `a_suspect_that_the_flows_still_cross_refuses_no_drain`.
