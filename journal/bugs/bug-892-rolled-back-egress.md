# Bug 892: a protected flow was dropped for 9 s by an egress that returned as 0.3.0

**Found by** the independent check `plane` of 0c5338a0, made by a model that had not written the code.

**How it showed.** Behind a relay of 0.3.0, it lost 925 packets more than its twin.

**Cause.** Originals reached it in carriers, which 0.3.0 drops without a refusal.

**Fix.** The relay that wraps an original also refuses its session, so carriers last for one round trip, and the flow then crosses plainly.

**Not chosen.** Deleting the carriers. The originals under way would be lost, or without their numbers could arrive twice.

**Tests.** `originals_cross_an_old_relay_in_carriers_for_only_a_round_trip`, which failed before. The script passed three times, and once as its control.

**Cost.** Such a flow has no copies from then on, as the manual already said.
