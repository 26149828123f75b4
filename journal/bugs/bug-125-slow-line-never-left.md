# Bug 125: an overloaded line of under 1 Mbit/s was never left

Found at 0d14617 by a tester of recorded traffic, a Claude model that had not written the code. A tunnel of 0.8 Mbit/s lost 40% beside an idle path for as long as it was watched.
Its cause, fix and tests are those of [bug 122](bug-122-slow-line-never-paced.md).
