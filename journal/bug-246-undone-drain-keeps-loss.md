# Bug 246: a relay's drain that was undone left its senders with a narrow gateway for a minute

**Found** by the fourth tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0d14617 has it too.

**How it showed.** Draining a relay made another gateway the nearest, and that one's line was narrow. The command undid the drain, and for 60 s still only 1.8 of 5 Mbit/s arrived.

**Cause.** The sender took the move for a mere gain, and held it. Only the end of a drain of the gateway itself brought senders back.

**Fix.** That hold ends when the map shows that a tunnel on the way to the node that was left has become usable, as the hold of a route does. A better price ends no hold, and the hold after a failed path stays. The check now refuses the tester's drain outright (bug 244), so its script was also run with `--force` and `undrain`.

**Test.** `a_gateway_that_was_left_for_a_gain_is_taken_back_within_the_minute_only_once_its_way_is_mended`. It calls the new function, so only the script was seen to fail before.

**Cost.** A sender can change its gateway twice in a minute when a relay goes and comes. The map knows only at which node a tunnel came back, so another tunnel of a node on the way ends the hold too.
