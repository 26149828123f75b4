# Bug 1746: a server whose clock was ahead called a valid token expired

**Found by** a Claude model's check of users' likely reports of 0.5.0.

**How it showed.** `neap join` failed without calling.

**Cause.** It checked the expiry by its own clock.

**Fix.** Only the gateway decides.

**Test.** The script that showed it. The project has no test of its own for this.

**Cost.** An expired token takes 15 s to fail if no gateway answers.
