# Bug 1027: a false limit under a thin load lifted holds

Found by the seeded search, and traced by a Claude model. All figures are of the simulator.

**How it showed.** In about 20 of 99 networks that flapped, a tunnel of 20 to 1,000 Mbit/s was believed to carry under 1.5. Each new flow then overflowed that belief, and its growth lifted the hold.

**Cause.** A spell of loss or delay had ended during its trial. Nothing tested the limit until traffic pressed on it, and by then that traffic was being moved.

**Fix.** A new limit under a sixteenth of the line is tested with filler in its first minute, until a ramp has run into it. Of 80 further draws of 20 such networks, 12 flapped before and 4 after.

**Test.** `a_short_spell_of_loss_under_a_thin_load_leaves_no_limit_that_moves_later_flows`, which failed before.

**Cost.** A real policer that is so far under its line gets one more ramp, which loses a few packets.
