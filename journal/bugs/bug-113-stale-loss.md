# Bug 113: an idle tunnel showed a past loss for minutes

**Found** by a tester of the operator's tools, a Claude model.

**How it showed.** A minute after 1.5 s of loss, a tunnel whose traffic had ended still showed 8%, and an alert fired. A dead peer kept its last figure in the metrics.

**Cause.** The figure faded by samples and was weighed by packets, and an idle tunnel has few of either.

**Fix.** It covers the last 8 to 16 s. A peer that is not up has no loss ratio in the metrics, and is not lossy there.

**Test.** `a_spell_of_loss_is_soon_no_longer_shown_even_if_the_traffic_has_gone` in `link/health/tests.rs`.

**Cost.** One lost hello on an idle tunnel shows as a larger share, for a shorter time.
