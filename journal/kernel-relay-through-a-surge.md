# The kernel's relay through a surge

**Problem.** `xdp_relays_small_and_jumbo_frames…` wants nine tenths of a flow relayed by XDP. Beside other work it got 48 to 86%, in 5 of 80 runs with ten copies on four cores. That is the second half of [bug 1799](bugs/bug-1799-pairs-leave-the-kernel.md). A Claude model logged each pace. Every such run had further surges: the sender's rate wobbled from 7 MB/s to 10, past the most that the line had carried, and each time the tunnel was closed to the kernel for 0.6 s.

The pace in those spells holds nothing back. It only has the daemon count bulk flows.

| option | against it |
|---|---|
| a wider margin for a surge | One more number, and a sender can wobble past any margin |
| leave all to the kernel in such a spell | TCP would pass for firm load just when the line may fill |
| count flows in the kernel | A second copy of the census, within 512 bytes of stack |
| **the kernel keeps what cannot be bulk** | Chosen. A packet's header already says whether it is TCP or QUIC |

Bulk is told by its share of all that a tunnel carries, so the kernel's records of senders add their bytes to that total. Runs go to the daemon, as their datagrams may be of several flows.

**Result.** No run of 60 fell short under the same crowding. Three of those, and six of the earlier 80, lost packets instead. That loss comes only with starved daemons, and was not traced. `after_a_surge_only_what_may_be_bulk_goes_to_the_daemon` shows the rule without any timing.

**Cost.** When a real pace begins, the queue has seen none of the kernel's flows in its last half second. That was already so for a tunnel that filled at once. TCP and QUIC still leave the kernel in a surge. Nothing was timed.

**It can still fail.** In a later run of all tests it got 87%, beside only the other tests of `network`. About 0.65 s of the flow went through the daemon. That was not traced. The thread that checks the ways may have waited over 2 s for the routing lock, or a real pace may have begun.
