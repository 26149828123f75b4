# Bug 885: copies crowded out their originals when their relay stopped

**Found by** the independent check `operator` of 0c5338a0, made by a model that had not written the code.

**How it showed.** A flow that filled 72% of each of two paths lost 4 to 16 packets.

**Cause.** Copies fell back on the vector like any packet, and that was the originals' path, where they had no grant.

**Fix.** A copy that cannot follow its waypoints is dropped, at the ingress and at relays, and in the simulator too.

**Tests.** `copies_whose_path_fails_do_not_crowd_onto_that_of_their_originals`, which failed before. The script passed three times, and once as its control.

**Cost.** From the failure until a new grant no copy arrives, where some used to by chance.
