# Bug 1733: a new node with a member's name cut it off unforced

**Found by** a Claude model's check of the pools and the policy of 0.5.0.

**How it showed.** The member lost its tunnels, or could not start again.

**Cause.** `apply` compared no names.

**Fix.** It compares new nodes with every member that has its place.

**Test.** `a_new_node_with_a_members_name_needs_force_though_the_member_is_stopped`.

**Cost.** None.
