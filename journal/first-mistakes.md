# A new user's mistakes (bugs 825 and 826)

About a hundred typical slips were tried on a configuration, an inventory and the commands of a running node: a BOM, CRLF,
misspelt keys, wrong ports and prefixes, and missing files. Nearly all worked or named their cause. Two were mended.

**825: the remedy for a missing key did not make that key.** The error said "make it with `neap keygen`", which writes
`/etc/neap/private.key` whatever file was missing. For a policy's key it also left out `--signing`, without which the command
prints a public key that `policy_keys` refuses. The error now gives the whole command, with the file's path.

**826: a peer's overlay address as its `endpoint` was not named.** With the quick start's files and `endpoint = "10.126.0.2"`,
`neap check` passed, the log was silent, and `neap peers` said `no answer`. Only `nested_drops` grew. There was a warning for
the node's own address alone, and it now covers the networks of all its `addresses`. An error, as in `neap fleet`, was the other
option. It was not tried: a peer on a LAN inside such a network can work, and 0.3.0 accepts that file.

**Left as they are.** A wrong port shows only as `no answer`, and the troubleshooting page now lists that cause.
`2001:db8::1:6328` without brackets is a valid address, so it cannot be refused.
