# Bug 1134: one dark protected flow kept all sound flows on a slow way

**Found by** a tester of the newest fixes, a Claude model, on real daemons. 0.4.0 moves them too, but brings them back after a minute.

**How it showed.** A path of 4 ms dropped one thin protected flow. A plain flow that passed there was moved to 40 ms, and stayed.

**Cause.** The protected flow took the vector's tunnels under a label of its own. No stream of that label arrived, so the verdict was on all flows. Since the dark flow alone tests such a path, it never opened.

**Fix.** A verdict that names silent flows spares the priorities which arrive by the same tunnels under another label.

**Cost.** New flows of those priorities start on that path, unless their service is known to be dark.

**Test.** `a_dark_flow_that_is_alone_under_its_label_takes_no_sound_one_along`.
