# Bug 79: short calls stay on a slow path beside one large stream

Not reached. Found by the check of the routing core at 0d14617, by models. It has no test yet; the finder's script shows it.
[Bug 75](bug-75-flaps-and-swings.md) has the search's present counts, and a lead for 79.
