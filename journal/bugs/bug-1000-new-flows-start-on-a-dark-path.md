# Bug 1000: new flows kept starting on a path that was known to be dark

**Found by** the independent check of the core, a Claude model, on real daemons. It came with the fix of [bug 932](bug-932-one-priority-moves-the-others.md), and was never released.

**How it showed.** A path dropped all of one sender's packets of normal priority, and passed one small flow of high priority. Each new call started there, and was dark until it had a verdict of its own. 28 to 38% was lost for as long as the fault lasted.

**Cause.** A fault hit either all flows or a list of them. To spare the priority that arrives, bug 932's fix had turned a dark stream into a list of its running flows. We had thought of short calls only for the case that no other flow runs.

**Fix.** A fault names priorities as well as flows. The forwarding plane starts the new flows of such a priority on a way round, and places the others as before. Tests copy a flow that was seen to fall silent, if one still runs.

**What failed.** We first started them on the shortest way round. A new tester of the core, a Claude model, showed on real daemons that they then overloaded a narrow one for good. They now take the best that is open by the ranking for all new flows (`new_flows_of_a_dark_priority_do_not_all_start_on_a_narrow_way_round`).

**Cost.** Quotas do not bind them between two rankings. If one flow is dark and alone in its priority, new flows of that priority go round too.

**Test.** `new_flows_keep_off_a_path_that_drops_their_priority_and_the_others_keep_to_it` lost 27 packets before.
