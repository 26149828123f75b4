# Bug 61: a change of keys ended a busy tunnel's lanes

**Found by.** The check of tunnels and forwarding at 0d14617, by a model that had not written the code.

**How it showed.** Ten seconds after both ends had changed their keys, with one handshake message lost, all data one way was dropped for 50 s while hellos passed.

**Cause.** When a withdrawn key expired, the receiver closed every inbound lane that was older than its last change of pairing. Lanes that the peer had opened with the new key just before were among them. Nothing told their sender.

**Fix.** Each lane records the peer's key, and is revoked only with that key. A lane is now replaced after 5 s and never used for over 8, so a lane that is lost for any other reason is left within Repair's 10 s, also by a far end of 0d14617. A message that names a lost lane would be quicker, but that release would not send it. A node also publishes a new key's filter before it calls, since it dropped the first answer itself.

**Tests.** `busy_ends_that_both_change_their_keys_lose_no_data_whichever_handshake_message_is_lost` and `lanes_that_the_far_end_has_lost_are_soon_replaced` in `secure/tests/holding.rs`, in virtual time. Both failed before. Publishing the filter has no test of its own.

**Cost.** Eight handshakes every 5 s for each busy direction, where it was every 60 s. Bundles end within 8 s of the load, not 65. The unit test of lanes now samples eight times a second, and expects twice as many lanes.
