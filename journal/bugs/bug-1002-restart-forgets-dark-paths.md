# Bug 1002: an orderly restart of the sender forgot its dark paths

**Found by** a model that listed the known faults of 0.4.0 from the manual's limits.

**How it showed.** The flow kept its detour through the restart. Three to six seconds later a review moved it to the shorter path, where it was dark for over 4 s.

**Cause.** The handover held the paths in use, and not why they were in use.

**Fix.** It now holds each dark path too, with its suspects and the traffic that it fails.

**Cost.** A new optional field in the handover. A daemon of 0.4.0 reads such an entry as an unused path. A path that had already mended stays closed for a minute from the restart.

**Test.** `no_restart_puts_a_flow_back_on_a_dark_path` lost 66 packets in three restarts of the sender before.
