# Bug 1760: a sealed fleet of `interface` tunnels could not go back to format 1 as written

**Found by** a Claude model's check of the operator's tools of 0.5.0.

**How it showed.** The steps say to remove each key that `neap fleet` names as needing the second format. It named none, and asked for an `endpoint`, which would have replaced the interfaces by encrypted tunnels.

**Cause.** In format 1, two nodes with keys always get an encrypted tunnel. The error did not allow for keys that had been added only for sealing.

**Fix.** If the inventory names interfaces, the error says that `public_key` beside one needs the second format.

**Test.** `going_back_to_the_first_format_names_the_keys_that_stand_in_the_way_of_interfaces`.

**Cost.** None.

**Left.** A node that has an encrypted tunnel too needs its key. Format 1 cannot give two such nodes an interface between them.
