# Bug 1109: a drain misses two kinds of refusal at the other gateway

**Found by** a Claude model, by reading the drain's checks. It is open.

**How it shows.** `neap drain --check` passes though the other exit takes the destination for a third node's. And a drain stays in force while the other gateway refuses a new flow of under 2% of its class.

**Cause.** A gateway is asked only about sources and tenants. The watch allows 2% for chance, though no refusal comes by chance.

**A fix was built.** It asks about destinations too, and allows no new refusals in a class that had none. It passed in virtual time, but was finished too late to be checked, and is not in the product.

**Tests.** `a_check_finds_that_the_other_gateway_takes_the_destination_for_a_third_nodes` and `but_it_is_for_a_trickle_that_only_the_other_gateway_refuses` are expected to fail.
