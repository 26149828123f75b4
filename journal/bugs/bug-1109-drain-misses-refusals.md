# Bug 1109: a drain missed two kinds of refusal at the other gateway

**Found by** a Claude model, by reading, while it fixed the rest of [bug 1019](bug-1019-earlier-refusals-undo-a-drain.md).

**How it showed.** `neap drain --check` passed though the other exit took the destination for a third node's, and so would refuse it. And a drain stayed in force while the other gateway refused under 2% of a class.

**Cause.** A gateway was asked only about sources and tenants, and only if those differed. The watch allowed 2% for chance, though no refusal comes by chance.

**Fix.** The question covers the destination, and a gateway that is no stricter gets a sample of the addresses. If a class had lost nothing, any lasting refusal undoes the drain, unless the former gateway would make it too.

**Tests.** `but_it_is_for_a_trickle_that_only_the_other_gateway_refuses`, which failed before, and `a_check_finds_that_the_other_gateway_takes_the_destination_for_a_third_nodes`.

**Cost.** Up to twelve more errands in a check. The sample has at most 36 pairs of addresses, of the heaviest senders.

**Left.** `a_check_finds_a_third_nodes_destination_among_many_heavier_ones` and `a_refused_trickle_undoes_a_drain_though_its_class_was_losing_packets` are expected to fail.
