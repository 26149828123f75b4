# A hung forwarding or kernel thread still fed the watchdog

**Found by** a review of the code at 0d14617, by a model that had not written it.

**How it showed.** With the forwarding thread frozen, the daemon went on telling systemd that it was alive, so it was never restarted.

**Cause.** The watchdog was fed whenever the control thread answered a question. That thread answers questions even while it waits for forwarding. Nothing looked at the kernel thread.

**Fix.** Each feeding now also needs forwarding to have read all that arrived before the question, and the kernel thread to have woken since.
A hung forwarding thread shows only once a packet waits for it, which any live neighbour's hellos see to.

**Test.** `systemd_hears_nothing_while_the_forwarding_or_the_kernel_thread_hangs`. It failed before, at the forwarding thread.

**Cost.** Under systemd the kernel thread wakes every 2 s. A daemon whose kernel thread waits 20 s, as for a hung file system, is now restarted although it still forwards.
