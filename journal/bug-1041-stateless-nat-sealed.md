# A port that is translated without tracking answers no caller from afar

**Found by** the tester of clients and connectors, a Claude model that had not written the code.

**How it showed.** The seal dropped the answers. 0.4.0 passed them.

**Cause.** Such an answer looks like a packet that is translated to a lost network, which is the leak of 857.

**Fix.** None was attempted.

**Test.** `a_caller_from_the_internet_whom_the_host_translates_without_tracking_is_answered` is expected to fail.
