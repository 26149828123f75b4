# Bug 962: a reload returned before the state was on disk

**Found by** a developer, a Claude model, who went through all the commands that change something.

**How it showed.** On a slow disk the state still had the old outline when `neap reload` had succeeded.

**Cause.** The write was only scheduled. `drain`, `undrain`, `forget` and `apply` waited for theirs.

**Fix.** The answer waits for the write. If that fails, the list of changes ends by saying so.

**Tests.** `a_reload_returns_only_once_a_slow_disk_has_it`, which failed before.

**Cost.** `neap reload` waits up to 3 s for the disk, and then says that it has not answered. The first version waited without a bound, and a tester, a Claude model, found that it then failed after a minute with the change in force. `a_reload_says_so_if_the_disk_does_not_answer` covers that. What no command confirms, such as another node's new prefix, is still written up to 5 s later.
