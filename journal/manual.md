# A manual in five parts

The README and `docs/` had grown to 60,500 words, and the changelog to 7,800. Each fix had added a clause to the nearest sentence, so a rule and its rarest exception had the same weight.
They now have 39,600 and 1,100, by `wc -w`, before the pages of any later feature.

The pages are sorted by reader: guide, reference, design, wire and lab. These things went, each because something else already says it:

| what | where it is |
|---|---|
| the thresholds of capacity, loss, liveness and negotiation | the comments on the constants in `crates/core` |
| each policy rule that the daemon adds | the module comments in `crates/host/src/rules`. The reference keeps the tables, priorities and marks that an operator must leave free |
| the simulator's and the lab's inner workings | their module comments |
| the options of `neap-lab`, the ranges of a scenario's values, and the list of scenarios | `--help`, the errors, and each file's `about` |
| figures of older builds | [their own entry](figures-of-4e715d1.md) |
| the fixes of 0.3.0 and older, and their upgrade steps for scripts and mixed fleets | the changelog of 6485eab. The steps that an old configuration or unit still needs stay |

The control protocol shrank least, from 6,600 words to 6,000, since nearly all of it is format. The report's rules stayed too, as they define the promises.
The first pass cut too deep. Comparing the old and new pages brought back 600 words, among them that a prefix which a node has never learned takes the default route.

## The reference in 0.5.0

The reference, design, wire and lab pages had grown back to 45,200 words, and many sentences could be understood only with the journal. The aim for them was about 17,000. It was missed.

| pages | before | after | what changed |
|---|---|---|---|
| design | 12,200 | 8,700 | They explain what an operator sees, and keep every limit. The inner mechanisms are in the modules' comments, and at the end of each design's journal entry. |
| wire | 17,500 | 17,700 | A node's private choices went. The Hello, the Probe and the census got tables of their fields in place of one long cell, and the policy's keys were missing. |
| lab | 8,600 | 8,500 | What `--help` says went. |
| reference | 6,900 | 7,700 | Compressed sentences were written out. |

The wire pages alone are over the aim, and nearly all of them is format, or a rule that other nodes rely on. The lab pages are mostly the fields of scenarios and reports. So the aim could be met only by leaving formats undocumented, or by moving them out of `docs/` unchanged, which would help no reader.
The counts are by `wc -w`, which takes each `|` of a table for a word.
