# Bug 1709: `neap check` did not see a policy's ranges

**Found by** a Claude model's check of the edge of 0.5.0.

**How it showed.** It never warned of a name server in such a range.

**Cause.** It read only the node's file.

**Fix.** It judges the ranges by the configuration that the daemon would start with, including the stored policy.

**Test.** `a_gateway_answers_callers_inside_its_ranges_and_is_warned_of_a_name_server_there`.

**Cost.** None.
