# Bug 84: TCP beside heavy UDP stays on a full tunnel

Not reached. Found by [the independent check](independent-check.md), by models. It has no test yet.
[Bug 75](bug-75-flaps-and-swings.md) has the search's present counts, and a lead for 79.
