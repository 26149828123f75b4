# Bug 1680: the seal ended at a shutdown, while the network was up

**Found by** [`scripts/check-package`](../package-under-systemd.md). 0.4.1 does not have it, as its table needed no holder.

**How it showed.** One of the first run's reboots sent 36 packets in the clear. That step booted with a mistake in the configuration, so the first guess was that `neap guard` had sealed too little. It was wrong: the packets' times were those of the shutdown before. The router then had no proxy ARP, so it saw only packets for an address of its own, and most reboots looked clean.

**Cause.** `neap-guard.service` still had `Conflicts=shutdown.target` from the time when it only wrote the table. Now the table ends with that unit. A network manager leaves addresses in place as it stops, so any program that was still running could send by a socket that names an interface.

| the guard's unit | packets in the clear at one reboot |
|---|---|
| as it was | 66 |
| without the conflict | 0 |
| without the conflict, `/var/lib/neap` on its own mount, and a service that takes 20 s to stop | 987 |
| that, with `Before=sysinit.target` | 0 |

**Fix.** The unit has no conflict with the shutdown, and the package orders it before `sysinit.target`. That order first stood in the unit itself. A reviewer, also a model, showed that it makes a cycle where `nftables.service` has default dependencies, so it is a drop-in that only the Debian package has. Dropping the unit's need of its mount would have worked too, but changes where the guard finds its state at a boot.

**What is left.** Only the guard routes protect what the kernel forwards between the end of the last process and the halt.

**Test.** Every boot of `scripts/check-package`. The separate mount was tried apart from that script.
