# A purge left an address label

**Found by** a tester of the operator's tools, a Claude model that had not written the code.

**How it showed.** `fc00::/7 label 1` stayed for the deleted device.

**Cause.** The clean-up lines did not name that label.

**Fix.** They do, and the device goes last.

**Test.** `a_purge_leaves_nothing_or_says_that_it_lacks_iproute2` compares the labels with a new host's. It was not run without the fix; the tester's script fails there.

**Cost.** None.
