# Bug 1777: the unit has too few files, and can lose real time in silence

Found by a Claude model's outside review of 0.5.0, from reading.

**How it showed.** It was not shown on a real host.

**Cause.** Files that wait in a Unix socket count against the sender's limit of open files, which is 1,024 under systemd. The daemon keeps one there for each `interface` tunnel. Also, a kernel with `CONFIG_RT_GROUP_SCHED` refuses real time in a control group that has the processor's controller, which `CPUWeight` turns on.

**Fix.** The unit sets `LimitNOFILE=16384`. The daemon warns if real time is refused though its limit allows it. That is only a warning: such a kernel cannot give both the weight and real time, and the weight serves every thread.

**Cost.** None.

**Test.** There is none. Neither case was run under systemd.
