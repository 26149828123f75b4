# Bug 76: real daemons on busy hosts swing and flap

Not reached. Found by runs of real daemons, in [the independent check](independent-check.md) and on [a full machine](a-full-machine.md), by models. It has no test yet; `scripts/bench-fleet` shows it.
[Bug 75](bug-75-flaps-and-swings.md) has the search's present counts, and a lead for 79.
