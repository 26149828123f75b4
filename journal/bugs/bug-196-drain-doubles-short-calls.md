# Bug 196: a drain counted short calls to an anycast address twice

**Found by** a tester of earlier fixes, a Claude model that had not written them. The fix of bug 57 caused it.

**How it showed.** 10.7 Mbit/s in calls of 0.2 s were counted as 17.5 to 19, and a drain that fitted was refused.

**Cause.** `Node::heirs` and `replies` added up the rates of single flows. A flow that has ended counts for 300 ms more, beside the next.

**Fix.** Flows under 5 s old only share out what the meters for their node show beyond the older flows.

**Test.** `short_calls_and_single_datagrams_to_an_anycast_address_are_counted_at_their_rate` failed before.

**Cost.** Where short flows of different kinds go to several prefixes of one node, the sum is right and the shares are rough.
