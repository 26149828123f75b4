# The witness took bundles for loops

**Found by** [the independent check](../independent-check.md#our-own-mistake-bundles-among-the-tracers), by a model that had not written the code.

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

## Closing the blind spot

The two records really were the same, so no rule of the check could tell them apart. The witness had to record more.

| option | against |
|---|---|
| chain the lookalikes by their times, from the tracer's departure | a tracer may wait in a paced queue. At the 4,000 lookalikes in 24 s above, a chain within 5 ms a hop arises by chance for about one lost tracer in 200 (reckoned, not run) |
| marked beacons under the overlay | a firewall rule for the tunnel's port passes them |
| forged datagrams from the tunnel's port | they raise the daemon's `unauthentic_drops` |
| **small marked packets through the overlay, ten a second to each neighbour** | a busy tunnel that is not the route to its own neighbour gets none, and may give `NOT SHOWN` |

The burden of proof has turned round: a lookalike is a bundle only if a marked packet crossed the same way within 0.3 s of it. Otherwise it is doubtful, and a cycle that it would close gives `NOT SHOWN`. One mark on either side is enough, since a cut ends marks and bundles together and would otherwise leave every fault unjudged.
So a loop can still hide in the first or last 0.3 s of a spell without marks, or behind a rule that strips only the tracers' sizes while no tracer gets through. That is less than the 0.4 s between two tracers.

The test that was expected to fail passes unchanged. The two that have a busy, honest tunnel now give it the marks that a witness would record, and each asserts `NOT SHOWN` without them.

On three real daemons for 30 s, one run each: with 5,113 lookalikes and a cut of 5 s, loop freedom held. With 4,720 and two hosts stripping marks for 5 s, it was not shown, for 16 tracers. Three earlier loads proved nothing, as they made no bundle of a tracer's size.
