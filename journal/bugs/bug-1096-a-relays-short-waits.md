# Bug 1096: a relay's short waits cost nothing

It was a documented limit of 0.4.0. The developer of routing, a Claude model, found it behind 7 of 57 failures of Locality in the search.

**How it showed.** A flow took 1.4 to 5 ms through a throttled relay, beside a path of about a third of that.

**Cause.** A host was charged only for waits of over 4 ms, lest a storm of news should change costs.

**Fix.** A wait from 1 ms up counts too, once it has lasted for fifteen seconds. It must still exceed four times most neighbours' by that much.

**Test.** `no_flow_stays_twice_as_slow_behind_a_relay_in_which_it_waits_for_two_milliseconds` was expected to fail.

**Cost.** More hosts get a charge, and each is news to the network.
