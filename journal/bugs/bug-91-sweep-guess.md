# A sweep gave a loss that rested on a guess as certain

**Found by** the check of answers and input at 0d14617, by a model that had not written the code.

**How it showed.** A fast tunnel was exported at the rate that had been seen to pass. Under more load the sweep gave 36.5% of loss with no mark, and `neap measure --sweep` had nothing to measure.

**Cause.** A guess counted only if more than had been seen was on the wire. The simulated daemon paces to 98% of the guess, so more never was.

**Fix.** A direction that was never measured also counts once it carries over 90% of its guessed rate, where the daemon begins to shed. Its load is then given as twice that, so that measuring it gets further each time.

**Test.** `a_loss_in_a_tunnel_that_is_guessed_to_carry_just_what_was_seen_rests_on_that_guess`, which failed with no guess named.

**Cost.** More rows are marked, among them any with bulk that fills an unmeasured tunnel.
