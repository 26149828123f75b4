# Bug 1139: any new policy announced a dead exit again

**Found by** the tester of the exits' fixes, a Claude model that had not written them, on real daemons.

**How it showed.** An exit had withdrawn [behind its kill switch](bug-1102-exit-stays-behind-kill-switch.md). A policy that gave another node a LAN brought it back for good.

**Cause.** A policy made it forget its clients' ways, as `neap reload` does on purpose.

**Fix.** It forgets only if the policy is unchanged.

**Test.** `a_new_policy_announces_no_dead_exit_again`.

**Cost.** None is known.
