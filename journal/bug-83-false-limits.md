# Bug 83: Neap drops traffic that fits

Not reached. Found by the work on [small ports](small-ports.md) and [the independent check](independent-check.md), by models. It has no test yet.
[Bug 75](bug-75-flaps-and-swings.md) has the search's present counts, and a lead for 79.
