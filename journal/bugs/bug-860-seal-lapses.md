# The seal lapsed when the clock was set

**Found by** the independent check `outside` at 0c5338a0, by a model that had not written the code.

**How it showed.** After a boot with a date 40 days back, 10 of 10 packets leaked.

**Cause.** The last rule dropped only until a date, so that a saved firewall would not outlast the package.

**Fix.** The date is gone. A purge takes the table out of the files under `/etc`, and keeps the originals. A lapse for saved copies alone was dropped on paper: loading an old one would still open a host that has Neap.

**Test.** `the_seal_and_a_saved_copy_of_it_hold_whatever_the_date` and `a_purge_takes_the_seal_out_of_a_saved_firewall_and_leaves_the_rest`.

**Cost.** A copy that is saved elsewhere must be removed by hand.
