# Bug 1878: # 1878 (rank 2, a regression): unfragmented probes condemn a tunnel that delivers every packet

**Found by** a Claude model's check of the fixes to the kernel's relay, on real daemons. **It is not mended.** What follows is the finder's report.

Rank 2. **How it showed.** A built-in IPv4 tunnel crosses a line with an MTU of 576, with working ICMP. 0.5.0 keeps it sound, and loses nothing on it. The new code marks it `lossy`, with 100% loss and a cut at 256 bytes, for good. All traffic then takes a detour of 15 ms beside 0.05 ms, small packets too. It is the same if the node's own device has that MTU (`OWN=576`), as some DHCP servers set it.

It also happens on an ordinary path of 1,350 bytes if the host has `net.ipv4.ip_no_pmtu_disc = 1` (`NOP=1 MTU=1350`). The new probes have DF despite that setting. Linux 6.12 answers the router's ICMP by locking the path's MTU at 552, for all of the host's traffic to that peer, and the tunnel is condemned. Under 0.5.0 it is sound and uncut. This shape needs the VM, as this machine's kernel locks at 1,280 instead.

**How often.** With 576, in 3 runs of 3. 0.5.0 passed 3 of 3, and the control passes.

**The promise.** B5. R12 covers only paths of 589 bytes and more, so this is a loss against 0.5.0 rather than against R12.

**The cause.** Commit 41626dca sends all probes with `Via::Unfragmented` (`crates/node/src/peers/links.rs:313`). But `room()` is never under 512 (`peer.rs:169`), so a probe of 512 bytes is sent where it cannot fit. It is refused or dropped, and `note_hole` (`peer.rs:156`) declares a hole. Either let probes of up to `SAFE` bytes be fragmented and keep such data from the kernel, or say in the changelog that such lines are now a last resort.

Script: `bug-1878-unfragmented-probes-condemn-a-working-tunnel.py NEAP`.

**Test.** There is none yet.

The case of `ip_no_pmtu_disc` was changed afterwards, and has only unit tests. The line of 576 bytes is still open.
