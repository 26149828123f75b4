# Bug 74: TCP with long extension headers all but stopped

**Found by.** The check of tunnels and forwarding at 0d14617, by a model that had not written the code.

**How it showed.** With 184 bytes of IPv6 options, every offloaded frame was dropped.

**Cause.** Frames were split with a buffer of 256 bytes for their headers.

**Fix.** The headers are copied at their own length.

**Tests.** `a_frame_is_split_however_long_its_extension_headers_are` in `packet/tests/offload.rs`, which failed before.

**Cost.** One allocation for each frame that is split.
