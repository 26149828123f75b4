# The change log lost and garbled lines on a full disk

**Found by** the check of the operator's tools at 0d14617, by a model that had not written the code.

**How it showed.** 168 of 402 changes were in the file, none was counted as lost, and a torn line ran into the next.

**Cause.** The writer dropped a batch that it could not write, and left the part that it had.

**Fix.** It cuts the file back to its last whole line, and tries the rest again every 200 ms. Meanwhile lines wait as they do for a slow disk, and those beyond that bound are counted.

**Test.** `a_file_that_takes_nothing_for_a_while_gets_every_line_whole`, which failed on a garbled line.

**Cost.** None.

**Left.** A daemon that stops while the disk is still full can say only in its log that lines are lost.
