# Bug 884: a drain counted copies as load that must fit

**Found by** the independent check `operator` of 0c5338a0, made by a model that had not written the code.

**How it showed.** The drain of the originals' relay was refused, and lost nothing when it was forced.

**Cause.** The census and the list of senders included copies.

**Fix.** Both leave them out, as all other reports do. A check no longer tests a tunnel that would gain under 4 kbit/s, such as a session's reports, since that test ended in doubt.

**Tests.** `copies_are_no_load_that_must_fit_in_a_drain`, which failed before. The script passed three times, and once as its control.

**Cost.** `neap map` shows loads without copies, where `neap peers` has them. A field of their own would not have passed a relay of 0.4.0.
