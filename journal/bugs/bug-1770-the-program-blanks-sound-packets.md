# Bug 1770: the program overwrites sound packets with zeros

Found by a Claude model's check of the forwarding plane of 0.5.0, on real daemons.

**How it showed.** With sixteen TCP connections across two relays, one to three packets in a million were refused as altered.

**Cause.** Two cores that relayed from one tunnel raced for a word of its replay window. After two lost races the program took the message for a replay, and blanked it, as it cannot take a message out of a run.

**Fix.** The program sets the counter's bit with an atomic OR, which cannot lose a race. Only a true replay, or a key that has just ended, is still blanked. Handing the run to the daemon would not do, since its earlier messages have been rewritten by then.

**Cost.** None is known. The daemon keeps its loop, as a thread can lose its core between two instructions.

**Test.** `two_cores_that_relay_from_one_tunnel_at_once_spoil_none_of_its_messages`.
