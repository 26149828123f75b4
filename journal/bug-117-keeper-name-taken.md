# 117. A local user who holds the keeper's socket name spoils every restart

Not reached. Found at 0d14617 by the first test of the operator's tools in this round, by a Claude model that had not written the code.

**How it shows.** With another program on the abstract socket `neap/keeper`, a restart takes 1.1 s, loses packets and gives programs errors.

**Cause.** An abstract name has no owner. Since bug 52's fix the daemon takes the name as soon as it is free, but not before.

**Next to try.** A random name, kept in the device's alias, which only a privileged process can set. The old name must still be asked after an upgrade.

**Test.** `a_program_that_has_the_keepers_name_does_not_keep_it_from_running`, which is expected to fail.
