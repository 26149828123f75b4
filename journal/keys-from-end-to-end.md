# Keys from end to end

Every relay could read, alter and forge what it relayed. The ends need sessions of their own, for up to 5,000 nodes that start at once, and no promise about restarts or repair may suffer. [The wire page](../docs/wire/sealing.md) has the result. The choices below were made by reasoning and by tests of behaviour. No rival was built and timed.

## The library

| option | why not, or why |
|---|---|
| boringtun, as the tunnels use it | It exports no key, takes no payload, and serves one thread at a time with a window of 1,024. Its construction string is fixed, so a call for sealing would be a valid initiation for a tunnel, even with a pre-shared key. |
| boringtun, and the tunnels' AES agreement inside it | The first packet waits two round trips. |
| **snow, with the same pattern** | One round trip, a prologue, and the keys. With `ring` and the X25519 that were there, it is one new crate. Its own X25519 does not wipe private keys, so it gets a wrapper. `ring` has no BLAKE2s, hence SHA-256. |

The tunnels' key schedule and window moved to `neap-cipher`. The old window took a lock, and grew with the counter from 8,128. Across paths that would lose the slower one's packets after each rekeying of a fast flow. The new one is wide at once, and allocates by the page.

## No notices

The obvious cure for a crashed egress is a notice that says "unknown session". A relay could forge it. Instead the egress just calls the ingress. Both ways take one and a half round trips, and this one has no message to forge. A number in the record starts the call from the other side, which also spares a rare sender its first packet. The record's edition would have done, but it changes with every drain.

A session serves both directions. With one for each, an answer would wait a round trip too.

## Turning it on

A grace period alone loses packets if the policy is late at some node. Two policies in a row would make the operator apply twice. So a node that seals says so in its record, and others follow that, which can only make them stricter. Turning it off then needs no timer at all.
The file cannot say "from version 8 on": an empty disk that has been given version 7 looks just like a node that has not been told yet.

## What was wrong at first

| guess | what showed it | now |
|---|---|---|
| Calling back cures a clock that was set back. | A review, and then a test: a relay replayed calls from when both clocks were ahead, and the two refused each other for good. | Each message echoes the highest stamp heard. |
| Any recent handshake may put our own call off. | Replayed calls did so for as long as the relay had recordings. | Only our own answered call counts. An old call gets a reminder, which takes no key exchange. |
| One handshake in 4 s for each forged name is a bound. | It is 1,250 a second among 5,000 nodes, and their sessions take some 360 MB. | The rest grows with the directory. |
| In a rotation, only the session that we seal with matters. | After crossed calls the ends seal with different ones. 41 packets were lost. | Any ending session starts a call. |
| One path round the usual relays is enough. | Two dark paths beside a sound one left a pair without a key. With no packets, nothing found them dark. | Repeats take more and more paths, and every message that of new flows. |
| Sealing keys should never leave the process (bug 1410). | At 77 Mbit/s and 200 ms, a restarted ingress lost 755 to 1,393 packets, as 4 MiB did not hold the backlog and a round trip. | They are handed over with their counter. The windows rested on the keeper's single use anyway. |
| A round trip's wait is fine for a failover. | The same 4 MiB hold 30 ms of a gigabit. | A busy node's standbys get keys ahead. |

## Left open

A relay that alters packets can also forge the receipts, and so keep the path. Sealing those is not enough: it could drop them instead, and silence would have to count against a path.
