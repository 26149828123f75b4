# Bug 881: a path's test was delivered in a protected packet's place

**Found by** the independent check `plane` of 0c5338a0, made by a model that had not written the code.

**How it showed.** A program got datagrams of zeros with good checksums, and the real ones were dropped as duplicates.

**Cause.** A test kept its model's options, the number among them, and only its label marked it. A relay before 0.3.0 took it for an original, and wrapped it without the label.

**Fix.** A test's options now say only that it is a test, at the same length. Either that or the label keeps it from delivery and from a neighbour that takes no options. No relay wraps a test, not even one of 0.4.0. Of the other made-up packets, padding is for node 0 and ends at the neighbour, and a carrier is from and to 0.0.0.0, which no egress hands over.

**Not chosen.** A critical option, or a wrong checksum. An egress of 0.4.0 would count neither as arrived, so no dark path to it would ever be cleared.

**Tests.** `the_test_of_a_path_is_not_delivered_whichever_of_its_marks_is_lost`, which failed before. The script passed three times, and once as its control.

**Cost.** A new option, which 0.4.0 skips. An ingress and a relay that both run 0.4.0 still have the bug before a node of 0.3.0.
