# Bug 85: trouble at shared uplinks outlasts its cause

Not reached. Found by the work on [small ports](small-ports.md), by models. It has no test yet.
[Bug 75](bug-75-flaps-and-swings.md) has the search's present counts, and a lead for 79.
