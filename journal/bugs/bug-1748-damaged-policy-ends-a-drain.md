# Bug 1748: a damaged policy ended a tunnel's drain

**Found by** a Claude model's check of the pools and the policy of 0.5.0.

**How it showed.** The tunnel came back undrained.

**Cause.** A start without the directory looked like the tunnel's removal.

**Fix.** The state has the version of its peers, and drains are kept while the policy is missing or older.

**Test.** `a_tunnels_drain_outlasts_a_start_with_an_older_policy_or_none_and_ends_with_its_removal`.

**Cost.** A key in the state.
