# Bug 1739: `neap leave` said that an id was given back when nobody had heard

**Found by** a Claude model's check of the pools and the policy of 0.5.0.

**How it showed.** The network failed during the command, and the pool stayed full.

**Cause.** Having a route counted as being heard.

**Fix.** The member gives its seat back in a visit, and a gateway confirms that once it is stored.

**Test.** `a_member_says_that_its_id_is_free_only_if_a_gateway_has_stored_that`.

**Cost.** A member that is cut off tries for 8 s.
