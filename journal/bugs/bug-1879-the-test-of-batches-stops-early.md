# Bug 1879: the test of batches stops when the traffic leaves

Found by a new tester of the fix of bug 1766, a Claude model, on real daemons.

**How it showed.** A flow left a tunnel that lost batches before the verdict had come. It returned to the same fault, and the tunnel was then shunned for 30 s.

**Cause.** Each of the five tries needed a new batch of data.

**Fix.** A test that has had a miss goes on to its verdict.

**Cost.** Up to four more tries on a tunnel that is no longer used.

**Test.** `a_test_that_has_begun_comes_to_its_verdict_though_the_traffic_has_left`.
