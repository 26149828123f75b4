# Bug 1849: an ICMP error inside VXLAN carried a `never` class over a metered tunnel

**Found by** a Claude model's check of the fixes to ranges, exits and strict rules, on real daemons. 0.5.0 has it too.

**How it showed.** Backups ran inside VXLAN to a closed port, and kept off the metered tunnel. All 500 errors came back over it, each with 520 bytes of the backup.

**Cause.** Only the outer packet was looked at for an error. The fix of [bug 1801](bug-1801-an-error-is-classed-in-the-wrong-tenant.md) had missed this shape.

**Fix.** The error is looked for where the flow's own headers are. Its quote is classified inside the same wrapper, turned round. It costs nothing more.

**Test.** `so_has_an_error_inside_vxlan` in `neap-packet` failed before.
