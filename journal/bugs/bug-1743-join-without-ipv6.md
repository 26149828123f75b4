# Bug 1743: `neap join` failed without IPv6 sockets

**Found by** a Claude model's check of users' likely reports of 0.5.0.

**How it showed.** The command and a member's daemon exited.

**Cause.** The socket for visits had no fallback to IPv4.

**Fix.** It is opened by the same function as the tunnels' socket.

**Test.** The script that showed it. The project tests that function for the tunnels' socket.

**Cost.** None.
