# A node with thousands of peers was `not answering` in every map

**Found by** the check of answers and input at 0d14617, by a model that had not written the code.

**How it showed.** With 4,000 peers and names of 63 bytes, its neighbour's map had 2 of 4,002 tunnel directions.

**Cause.** The answer is queued all at once, and at 280 kB its last parts did not fit the link's queue of 256 KiB.

**Fix.** A node's own answer may go 640 KiB beyond that bound. What it relays may not.

**Test.** `a_hub_with_the_most_peers_and_the_longest_names_answers_too`.

**Cost.** Such a queue can take 896 KiB. An answer that large uses up the node's allowance, so a second map within some seconds still lacks it.
