# Bug 849: new flows were stuck after an idle route's move

Found by the independent check `core`, made by a model that had not written the code, on real daemons. 0.3.0 does the same.

**How it showed.** An idle route took a slightly faster, narrow next hop. Flows that began three seconds later lost 38% until the hold ended, beside the wide old path.

**Causes.** The check named the first. The second would have kept the flows there anyway.

1. Growth lifts a hold, and is measured from the load at the last change. A change of the next hop alone noted none, so the growth was given as zero.
2. A node refuses all claims onto the next hop that it has just left, so that no flow swings back. That also hit flows which had never been there, whether they were its own or came from further away.

**Fix.** `ingress/baselines.rs` notes the load of every route whose hold began with a change of the next hop: an idle one, one that went round a suspect tunnel, or one that followed its group. It makes no entry for them, as thousands can move at once.

A claim now tells the age of its oldest flow, and is refused only if that flow is older than the change. The refusal tells the change's age, and the ingress plans again with the younger flows.

Two simpler rules were dropped on paper. Forgetting the old next hop of an idle route fails as soon as one thin flow runs. Granting only the growth lets the ingress pick an old flow, which is a swing.

The first version made a flow of seven packets a second swing, in 2 of 16 draws of `a_route_that_is_not_on_hold_retreats_from_a_policer_in_one_move`. The meter forgets such a flow in its pauses, so it passed for new. A claim for under 40 packets a second now tells no age.

**Cost.** Up to three more bytes in a claim. 0.4.0 ignores them and does not pass them on, so a path through it behaves as before. A flow that begins within half a second of the change may still count as an old one.

**Test.** `new_flows_leave_a_next_hop_that_they_overflow_and_the_old_ones_stay` failed before. It has the change at the ingress and at a relay, to a relay and to a leaf, and beside no, thin, equal and heavier old flows.
