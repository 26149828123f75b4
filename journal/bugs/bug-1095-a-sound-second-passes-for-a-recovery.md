# Bug 1095: a sound second passed for a recovery

A Claude model found it by [running the tests on other seeds](../whole-nodes-on-other-seeds.md). 0.4.0 has it too.

**How it showed.** Traffic now and then returned to a tunnel that dropped its data every other second.

**Cause.** A second of hurried padding can pass enough packets to lower the price, however often the loss has come back.

**Fix.** Once a heavy loss has come back during a recovery, the next improvement must last 2.5 s.

**Test.** `traffic_stays_off_a_tunnel_that_drops_its_data_every_other_second` was expected to fail. Of its seeds 1,000 to 2,199, three failed just before the fix, and none after. It now includes those three.

**Cost.** The return to such a tunnel takes up to 2.5 s longer. Longer sound spells still count.
