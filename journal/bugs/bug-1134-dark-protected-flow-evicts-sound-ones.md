# Bug 1134: one dark protected flow kept all sound flows on a slow way

**Found by** a tester of the newest fixes, a Claude model, on real daemons. 0.4.0 moves them too, but brings them back after a minute.

**How it showed.** A path of 4 ms dropped one thin protected flow. A plain flow that passed there was moved to 40 ms, and stayed.

**Cause.** The protected flow took the vector's tunnels under a label of its own. No stream of that label arrived, so the verdict was on all flows. Since the dark flow alone tests such a path, it never opened.

**Fix.** A verdict on the protected flows' path, if it names silent flows, spares the priorities that arrive on the vector by the same tunnels.

**What failed.** At first that held both ways. Another tester, a Claude model, showed on real daemons that one protected flow which passed then kept a dark vector open to every new flow. `a_protected_flow_that_passes_opens_a_dark_path_to_no_new_flow` failed for that.

**Cost.** A new protected flow may start on that path, and then depends on its copies.

**Test.** `a_dark_flow_that_is_alone_under_its_label_takes_no_sound_one_along`.
