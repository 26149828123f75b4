# Bug 894: the fast path passed by a rewrite at the egress hook

**Found by** the independent check `outside` of 0c5338a0, made by a model that had not written the code.

**How it showed.** Data left without the DSCP that a netdev rule set, and `neap status` named no problem.

**Cause.** The kernel's sample of a frame was taken before the egress hooks.

**Fix.** The sample also asks for the frame as the driver takes it. If its IP or UDP header differs, the tunnel keeps to its socket.

**Tests.** `a_rewrite_at_the_devices_egress_hook_keeps_a_tunnel_on_its_socket`, which fails with the program of 0.4.0. The script passed three times, and once as its control.

**Cost.** None. A driver that gives no timestamp, or a queue that holds the sample back, still hides the rewrite.
