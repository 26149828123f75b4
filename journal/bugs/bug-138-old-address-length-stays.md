# Bug 138: a reload that changed an address's length left the old one on the device

**Found** by a second tester of the operator's tools, a Claude model that had not written the code, on real daemons. An earlier fix had exposed it.

**How it showed.** Two addresses in one /16 were changed to /32. One stayed with its /16 too, so the whole network still led into the device, even after restarts.

**Cause.** The request to delete an IPv4 address lacked `IFA_ADDRESS`, so the kernel ignored its length and removed the first match. That had been the old address until new ones were added first.

**Fix.** The request has both attributes.

**Test.** `a_new_length_replaces_the_old_one_of_an_address_that_shares_its_network`, which failed before.

**Cost.** None.
