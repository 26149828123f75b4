# Bug 1801: ICMP errors about a `never` class crossed a metered tunnel

**Found by** a Claude model's check of the core of 0.5.0, on real daemons.

**How it showed.** A `never` class matched one tenant's packets to another tenant's closed port. The packets kept off the metered tunnel, but 70 of the 100 errors crossed it, each with 400 bytes of what it quoted.

**Cause.** The quote was classified with the error's tenant, which is the one at the other end.

**Fix.** The quote's tenant is worked out from the quote's own addresses and VNI, as its region already was. It costs a search of the classes for each error, in fleets with strict rules.

**Test.** `an_error_has_the_class_that_its_quote_had_in_the_senders_tenant` in `neap-packet` failed before. The finder's script now counts no error on the metered tunnel.
