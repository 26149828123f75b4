# Bug 228: the state was never written again once a copy had taken its directory's place

**Found** by a tester of the operator's tools, a Claude model that had not written the code, on real daemons. Our fix for a volume that is mounted late caused it.

**How it showed.** `state_dir` was moved to another disk under a running daemon. A network that was learned afterwards had no guard after a boot.

**Cause.** Any file of this node's in a new directory was taken for one that the run had missed, and was kept for the next start.

**Fix.** The file says which run wrote it. One of this run's, or one with the contents that this run last read, is written over.

**Test.** `it_is_still_written_when_a_copy_has_taken_its_directorys_place`.

**Cost.** One more key in the file, which older releases pass over. A backup from an earlier run still waits for the next start.
