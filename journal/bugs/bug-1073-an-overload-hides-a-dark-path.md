# Bug 1073: an overload hid a dark path

**Found by** the independent check of the core, a Claude model, on real daemons. It is in 0.4.0 too.

**How it showed.** A sender's sole uplink was 7% overloaded at low priority. A flow of high priority stayed for good on a path that dropped all of it further on.

**Cause.** Any tunnel that overflowed explained any loss, however slight its excess was.

**Fix.** It explains only the most that it can drop of that priority. A verdict needs a run of losses that this would cause less than once in ten million times. Polls stay slow while the overflow may be the cause, so that an overload brings no more control traffic than before.

**Cost, and what is left.** Behind a tenfold overload, a verdict takes about 450 packets of normal priority, and 4,800 of low.

**Tests.** `a_dark_path_is_left_behind_an_overload_that_no_path_avoids` failed before. `thin_flows_that_share_a_floods_losses_find_no_path_dark` guards the other side.
