# Bug 1719: a client whose load filled its exit changed exits every few seconds

**Found by** a Claude model's check of the edge of 0.5.0.

**How it showed.** Each exit failed its check as soon as the load came to it.

**Cause.** A failed check counted as a dead path, which no hold delays.

**Fix.** After the checks have moved a client, it keeps each exit for a minute unless that is dead. [The design](../exits-are-held.md) has more.

**Test.** `a_client_whose_own_load_fills_each_exit_changes_at_most_once_a_minute`, `an_exit_that_dies_just_after_it_was_taken_is_left_within_ten_seconds`.

**Cost.** An exit that dies within that minute is left after 9 s, or 21 s if it was lossy.
