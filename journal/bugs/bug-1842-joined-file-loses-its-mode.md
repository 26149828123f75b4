# Bug 1842: a power cut after `neap join` left the file unreadable

**Found by** a Claude model that tested 0.5.0 with power cuts and the runbooks.

**How it showed.** It had mode 600 again.

**Cause.** The mode was set after the last sync.

**Fix.** The file is synced again.

**Test.** The script that showed it. The project has no test that cuts the power.

**Cost.** Two syncs.
