# TCP beside heavy UDP stayed on a full tunnel

**Found by** [the independent check](../independent-check.md), by Claude models. The third cause came from seed 7700528.

**How it showed.** Beside one UDP flow that took 94% of a tunnel and fitted nowhere else, TCP got 4 Mbit/s for good, with 30 idle on a way round.

**Causes.**

- An ingress offered bulk only to a tunnel that was not full of firm load, since that load was expected to leave first.
- The owner asked only its heaviest senders. It passed over one with nothing to offer for 1.2 s, but its rounds were 2 s apart, so it asked the same one for ever.
- Bulk first asks for eight times its present worth. A refusal of that barred the tunnel for every smaller gain too, so a flow stayed at 98 Mbit/s beside room for 400.

**Fix.** Bulk is offered wherever the route has no firm load that can leave. After five rounds that release nothing, a full tunnel asks all its senders. A refusal of bulk bars only claims for as much.

**Tests.** `bulk_leaves_a_tunnel_that_is_full_of_traffic_which_cannot` and `bulk_that_is_refused_a_far_better_path_takes_a_better_one` failed with the fix switched off. It was tried only in the simulator.

**Cost.** A full tunnel that nobody can leave asks all its senders every 2 s, and not only those that carry twelve times its excess.

**What stays, by design.** UDP that fits goes first, so TCP with nowhere to go gets only what is left. A detour that more than doubles its delay, and adds over 15 ms, must be worth twice as much.

See also [load that admission could not see](../invisible-load.md).
