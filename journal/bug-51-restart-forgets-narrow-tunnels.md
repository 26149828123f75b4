# 51. A restart forgot which tunnels are narrow or lossy

Fixed for narrow tunnels; not reached for lossy ones. Found by the check of a record of clients' packets under faults at 0d14617, by a model that had not written the code.

**How it showed.** Behind a path that silently drops datagrams of over 1,400 bytes, every restart lost the node's large packets for 0.8 s.

**Cause.** What the size tests had found was kept only in memory.

**Fix.** A daemon that stops leaves those sizes with the keeper. The next one cuts its packets from the start, and tests the tunnel again at once.

**What is left.** Loss and holes are still forgotten, and so are the sizes after a kill or a stop of over 3.5 s.

**Test.** `a_restart_loses_nothing_on_a_path_that_silently_drops_large_packets`. It lost 318 packets before.
