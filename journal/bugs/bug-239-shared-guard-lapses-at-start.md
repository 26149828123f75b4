# Bug 239: five seconds after a start, a shared LAN's traffic left in the clear

**Found** by a tester of the host, a Claude model that had not written the code, on real daemons. 0d14617 leaks there from the first packet.

**How it showed.** A gateway started without its LAN and its anycast address, and its standby was dead. Their guards went after 5 s, and nothing replaced them.

**Cause.** The directory took up the standby's saved prefixes as already reported to the kernel thread. That holds for all but those that the host had itself, which have no guard of the overlay's.

**Fix.** A new daemon reports all that it takes up. For a prefix that is guarded already, that changes nothing.

**Test.** `what_a_host_lost_while_its_daemon_was_down_is_guarded_for_a_dead_standby`, which failed before. The tester's script passes, with a boot and with a restart.

**Cost.** One more message to the kernel thread at a start. Without `state_dir` nothing says that the standby existed, as before.
