# Bug 1745: a member never started behind a narrow path

**Found by** a Claude model's check of users' likely reports of 0.5.0.

**How it showed.** The path dropped the policy's pieces.

**Cause.** A visit does not measure its path.

**Fix.** A node that gets no whole piece in a second asks for halves.

**Test.** `a_member_gets_its_first_policy_over_paths_that_drop_large_datagrams`.

**Cost.** A new frame, which 0.5.0 ignores.
