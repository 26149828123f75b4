# Bug 1711: no server could join a pool from inside a range

**Found by** a Claude model's check of 0.5.0 against problems that users of similar programs report.

**How it showed.** The gateway's answers went into the overlay.

**Cause.** Datagrams passed the ranges only while a known peer was awaited, and a joining server is not known.

**Fix.** A pool's gateway always lets its tunnels' datagrams pass the ranges.

**Test.** `a_gateway_answers_callers_inside_its_ranges_and_is_warned_of_a_name_server_there`.

**Cost.** A gateway copies its routes for each range into the tunnels' table.
