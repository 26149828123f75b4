# Bug 1097: the simulator made a sound tunnel lose all its data

Found in the simulator by the developer of routing, a Claude model, while tracing seeds 22284 and 27242 of the search. The daemon is not affected.

**How it showed.** After a brief overflow, a tunnel with no fault lost every packet of a thin flow, even half a minute later.

**Cause.** The simulated wire could book more overflow than data had been sent, and took the rest from later data.

**Fix.** It carries over at most two packets. Both seeds then kept every promise, with no such loss.

**Test.** `later_data_loses_nothing_for_an_overflow_that_is_over`.

**Cost.** A comparison with the search of 0.4.0 flatters this release by the few seeds that failed only for this.
