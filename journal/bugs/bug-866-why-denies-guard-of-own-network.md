# `neap why` denied the guard of an own address's network

**Found by** the independent check `host` at 0c5338a0, by a model that had not written the code.

**How it showed.** It said that the host's routes applied to an address that was refused.

**Cause.** It looked only at other nodes' guards.

**Fix.** It looks at `addresses` too.

**Test.** `neap_why_says_that_the_network_of_an_own_address_is_refused_even_where_it_is_protected`.
