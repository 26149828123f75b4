# Bug 916: a half-closed anycast connection was forgotten after five minutes

**Found by** the check of clients and connectors at 0c5338a0, by a Claude model that had not written the code.

**How it showed.** A client shut its direction down and waited 310 s for the answer. Its acknowledgements then went to another node, which reset it.

**Cause.** The ingress saw only the client's packets, and took its FIN for the end.

**Fix.** It also sees the server's FIN or reset, and a connection is open until both directions have ended. Keeping every closed connection for a day instead would fill the table at three connections a second. Where answers take another gateway that still happens, so a crowded table first forgets the half-closed that have been silent for five minutes. The state and the mirror list a half-closed connection as open, and keep their formats.

**Tests.** `a_connection_is_remembered_as_open_until_both_ends_have_closed_it`, which failed before, and `connections_whose_servers_close_by_another_gateway_drive_out_no_open_one`.

**Cost.** A lookup for each delivered FIN or reset, and one more write to the mirror for each connection.
