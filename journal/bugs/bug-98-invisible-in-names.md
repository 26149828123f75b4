# Invisible characters passed in names that are not ASCII

**Found by** the check of answers and input at 0d14617, by a model that had not written the code.

**How it showed.** `neap check` accepted a zero-width space, a right-to-left override and others between two Cyrillic letters.

**Cause.** The exception for joiners held for every invisible character between two that are not ASCII.

**Fix.** Only joiners, variation selectors and the ideographic space pass, and only after a character of a script that uses them.

**Test.** `no_script_hides_an_invisible_character_that_it_does_not_need`, which failed on the no-break space.

**Cost.** A configuration with such a name is now refused, as the manual always said.
