# Bug 1832: a power cut undid a confirmed reload

**Found by** a Claude model's check of the operator's tools of 0.5.0, on real daemons, whose file system was shut down without a flush.

**How it showed.** A new file shut a stolen node out, and `neap reload` exited with 0. After a power cut a second later the node had its old file, and admitted the thief. If `install` had written the file, it was empty.

**Cause.** A reload stored the state, but the next boot also reads the configuration and the key, which neither `cp` nor an editor syncs.

**Fix.** A reload syncs both files and their directories before it answers, in the client's thread.

**Test.** `stored::a_reload_fails_until_the_configuration_itself_is_on_the_disk` failed before.

**Cost.** A reload waits for up to eight more syncs, most of them of clean files.
