# Bug 1788: steady TCP swung to a long way and back

**Found by** a Claude model's check of the core of 0.5.0, on real daemons.

**How it showed.** Seven connections that filled 78% of a line of 5 ms moved to a way of 60 ms and back, every minute.

**Cause.** Bulk was spread from 75% of the capacity, and let back in up to 87%.

**Fix.** A tunnel is crowded from 92%, the mark at which it is full.

**Test.** `bulk::bulk_that_fills_four_fifths_of_a_short_line_stays_there`, among the tests of whole nodes.

**Cost.** A lone TCP flow on a long path is moved only near the top of its swing. Steady traffic finds no room beside bulk that fills between 87 and 92%.
