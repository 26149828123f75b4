# Bug 129: a slow line that is offered under 100 packets a second is never paced

Not reached, with no test in the project. Found by a tester of this round's fixes, a Claude model that had not written them. 0d14617 does it too.

**How it shows.** The only tunnel carries 0.5 Mbit/s, and is offered 80 large packets a second beside a game of 10. No capacity is learned, the tunnel is called lossy, and the game loses 30 to 68%.

**Cause.** Since bug 122's fix, `fills` in `link/capacity/detector.rs` counts the packets that are sent, but it still wants 100 a second.
