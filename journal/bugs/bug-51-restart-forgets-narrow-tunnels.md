# 51. A restart forgot which tunnels are narrow or lossy

Fixed. Found by the check of a record of clients' packets under faults at 0d14617, by a model that had not written the code.

**How it showed.** Behind a path that silently drops datagrams of over 1,400 bytes, every restart lost the node's large packets for 0.8 s.

**Cause.** What the size tests had found was kept only in memory.

**Fix.** A daemon that stops leaves those sizes with the keeper. The next one cuts its packets from the start, and tests the tunnel again at once.

It leaves each lossy tunnel's loss there too, and a hole follows from the sizes. The tunnel must then make up for its losses like any other. Packets wait up to 0.5 s while their only route begins with a lossy tunnel, unless it did before.
Bug 147 is the same for marks, and bug 157 for the kernel's MTU.

**What is left.** All this is forgotten after a kill or a stop of over 3.5 s, which lose packets anyway.

**Tests.** `a_restart_loses_nothing_on_a_path_that_silently_drops_large_packets` lost 318 packets before. `a_restart_brings_no_traffic_back_to_a_tunnel_that_is_lossy_or_has_a_hole` lost 72 on the lossy tunnel.
