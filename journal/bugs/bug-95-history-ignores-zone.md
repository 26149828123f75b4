# `neap history` dropped a time's zone

**Found by** the check of answers and input at 0d14617, by a model that had not written the code.

**How it showed.** `--at 15:47+02:00` was read in the host's zone, and found nothing. `14:02Z` and the form in the command's own tables were refused.

**Cause.** The parsers of civil times accept an offset or a zone, and throw it away.

**Fix.** What follows the time of day is split off first, and must be a zone: UTC, an offset, a name from the database, or an abbreviation that the host's own zone uses. Anything else is refused.

**Test.** `a_zone_is_obeyed_or_refused_and_a_printed_time_is_read_back`. It failed by an hour.

**Cost.** None.
