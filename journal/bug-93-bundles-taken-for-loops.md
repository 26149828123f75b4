# The witness took bundles for loops

**Found by** [the independent check](independent-check.md#our-own-mistake-bundles-among-the-tracers), by a model that had not written the code.

**How it showed.** On busy encrypted tunnels every run broke loop freedom, and leaving those tunnels out left them unjudged.

**Cause.** A tracer was known by its size alone, and a bundle can have any size.

**Fix.** Tracers are sent as ECT(1). A datagram takes its packet's ECN field, and a bundle holds packets of one field only. A message of the right size without the mark is recorded too, and still counts unless marks crossed that tunnel before and after it, at most 20 s apart. So no tunnel is left out.
At first one mark in the whole run was enough. The tester of the fix, a Claude model, saw that this hid loops where the daemon later takes the mark off.

**Test.** `bundles_are_no_loop_and_hide_none` plants a loop among bundles, with and without a tunnel that strips the mark. It uses the new kind of event, so it could not be run on the old code.

**Cost.** Records have a new kind of event, which an older `neap-witness check` refuses. Old records are judged as before.

**Considered.** Sizes above the longest bundle leave room for only a few nodes' tracers.

**A path that strips the mark for under 20 s** still hid its tracers, and the verdict was "held". The sender's capture now notes each marked tracer as it leaves, so a lookalike that arrives in its place counts, and the loop is caught.
A host may strip the mark before its own capture. That shows when a tracer gets somewhere without having been seen on the way. Until that tunnel's next mark, a loop that its lookalikes would make then gives `NOT SHOWN`. `a_loop_is_caught_or_not_judged_while_a_path_takes_marks_off_for_a_moment` has both; it needs the two new kinds of event, so it could not be run on the old code.
If a host strips the mark and no tracer at all gets through that tunnel meanwhile, nothing shows it. The records are then the same as those of a tracer that was dropped beside two bundles, so calling them `NOT SHOWN` would do that to every busy run with a fault, which was this bug. Marked beacons would show only a host that strips all traffic, and be lost on a path that drops marks. It stays open, with `a_loop_is_not_passed_while_both_its_hosts_take_marks_off_and_no_tracer_gets_through` expected to fail.
On three real daemons with some 4,000 lookalikes in 24 s, loop freedom held. With two hosts stripping the mark for 6 s of that, it was not shown.
