# Bug 887: AF_XDP reordered a flow of jumbo and short frames

**Found by** the independent check `plane` of 0c5338a0, made by a model that had not written the code.

**How it showed.** 45% of one steady flow came out of order.

**Cause.** Frames of over 1,792 bytes went to the socket, and shorter ones to the ring.

**Fix.** A card with such an MTU gets rings with frames of 4,096 bytes. With pages of that size, no device lets a program like ours have longer frames.

**Tests.** `jumbo_frames_arrive_by_the_ring_like_all_others`, which failed before. The script had none out of order in three runs.

**Cost.** Such a card locks 40 MiB for each queue. If its MTU is raised while the daemon runs, the program is attached anew.
