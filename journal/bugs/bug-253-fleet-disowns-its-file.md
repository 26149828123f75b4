# Bug 253: `neap fleet` disowned its own file after a slip in it

**Found** as a lead by an earlier tester of the operator's tools, and reproduced by another Claude model. It came with the fix of bug 45.

**How it showed.** After `site = fra` was typed into a generated file, the command said that it had not written it. A departed node's file with such a slip stayed, in silence.

**Cause.** All of the file's first table had to be valid TOML for its name and id to be read.

**Fix.** Only those two lines are parsed, whatever the encoding of the rest. If one of them is damaged the file is still left alone, and the message says that this may be why.

**Test.** `a_slip_in_a_generated_file_does_not_make_it_anothers`, which failed before.

**Cost.** None.
