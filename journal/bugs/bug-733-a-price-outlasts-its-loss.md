# Bug 733: a tunnel's price outlasted its heavy loss

Found by the seeded search, and traced by a Claude model. All figures are of the simulator.

**How it showed.** After 6 s at 87% loss, traffic came back within 7 s in 78 of 80 draws, and after 21 s in two.

**Cause.** The loss had lowered the stream's budget, which spaces out padding too. The packets that clear the tunnel then left at about two a second.

**Fix.** Padding ignores that budget on a lossy tunnel whose other packets pass.

**Test.** `traffic_returns_within_ten_seconds_of_the_end_of_a_heavy_loss`, which was expected to fail.

**Cost.** A very slow line that loses only data is tested at the full rate until its queue shows.
