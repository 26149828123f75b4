# Bug 200: a rough first reading of an overload stood for a minute

**Found by** a Claude model that looked for why `a_bystander_overloads_the_way_back` had timed out once under load.

**How it showed.** The time-out did not repeat in 24 runs of it and its twin beside a build. But their entries gave 5.7 to 7.0 Mbit/s for a load of 6.8, and 0.4 to 3.9 for a capacity of 2.9. The test wants over 5 and under 4.5 within 30 s, so this is the likely cause, and not a proven one.

**Cause.** An overload was told from its first second, and again only after a minute or when its load had grown by half.

**Fix.** It is also told again after 5 s if its load has grown, or its capacity has changed, by a fifth. The old test is unchanged.

**Test.** `an_overload_whose_first_reading_was_too_low_is_corrected_within_seconds` failed before.

**Cost.** Up to one more entry in 5 s for an overloaded tunnel whose capacity swings.
