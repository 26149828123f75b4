# `neap why` said that none was lost while the far end dropped all

**Found by** a tester, a Claude model.

**How it showed.** "0 of 800 packets lost" for a flow with a refused source.

**Cause.** The figure was the path's own loss.

**Fix.** A new field has what the far end refused, and the text counts both. The first fix added them to `lost`, which changed that field's meaning and failed an existing test.

**Test.** `why_counts_the_packets_that_the_far_end_refuses_as_lost` in `node/tests/node/sla/unseen.rs`, which failed before.

**Cost.** Several paths of one class share the refusals by their packets.
