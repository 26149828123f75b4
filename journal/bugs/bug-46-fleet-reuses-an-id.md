# 46. `neap fleet` gave out an id twice, and renumbered a node in silence

Fixed. Found by the check of the operator's tools and stored files at 0d14617, by a model that had not written the code.

**How it showed.** After a node was given `id = 20`, the next new node got its old id and address. With an ids file that was out of date, a node got another id without a word.

**Cause.** The ids file had one id for each name. The files in `--out` were compared with it only if it was missing.

**Fix.** The file keeps former ids under `[former]`, which 0d14617 skips. A file in `--out` whose id the ids file never gave to that node stops the command, and the id of a stray file is given to no new node.

**A test was replaced.** `ids_outlast_growth_shuffling_and_removal` renumbered a node by editing the ids file, which is this bug. It now expects the refusal, removes the node's file, and then makes its old assertion.

**Tests.** `the_id_that_a_renumbered_node_had_goes_to_no_other` and `an_ids_file_that_is_out_of_date_renumbers_no_node_and_gives_no_id_twice`. Both failed before.

**The fix under test.** A new tester, a Claude model that had not written the fix, agreed that the replaced test is stricter. It also found a new fault: with the ids file lost, a stray file's id was skipped but not stored, and was given out later. It is now kept under `strays`, which `the_id_of_a_node_that_left_while_the_ids_file_was_lost_goes_to_no_other` tests.
