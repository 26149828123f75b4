# Declared ranges, and guards that no node can lift (bugs 1147 and 1148)

## The problem
A host learned what is private from announcements, and unlearned it from withdrawals. Three leaks came of that in ordinary use: a network that a node had not heard yet (1147), one that a policy withdrew (1148), and a LAN whose announcement was widened to a summary that the host had to refuse.
To let only the right machine withdraw, records carried a token and a list of withdrawals, the state had owners and a machine id, and a gateway guessed whether an operator or a failure had deleted a route. A whole clone still lifted guards.

## The design
`ranges` are guarded from the configuration alone. Outside them a guard is learned once, and only the host's own operator lifts it. It then does not matter who sent a record, and all of the above is gone.

| choice | other option | why |
|---|---|---|
| A range is one more wanted prefix of `Routes` | a class of its own | The seal, the pieces around a host's own networks and the bypass of tunnels then needed no change. |
| A lost prefix in a range has no route, and the daemon answers its senders after 10 s | its own `unreachable` route, as before | A dead site would bring the routes back just when the machine is busy, and a boot would add one for each saved prefix. The cost is that `ip route get` shows the device, and that errors are limited to 100 a second. |
| The record keeps its digest of lost networks | no digest | `neap why`, `neap routes` and the SLA tell a lost network from a withdrawn one by it, and 0.4.1 keeps its guards by it. |
| `neap fleet` does not merge neighbouring networks | the shortest list | Removing one network would leave a guard with a prefix that the operator never wrote. |
| A derived range leaves out what holds an endpoint, and a written one is refused | refuse both | A site whose nodes call each other on its announced LAN is an ordinary inventory. |
| A file with seeds has `seed_ranges`, which the first policy replaces | the policy alone; `ranges` in each file | A new node would leak until it has fetched the policy. Real ranges in the files would make each new network change them all, and could not be forgotten before those were copied. |
| Blocks of 16 hosts stay | delete them | The smallest configuration has no ranges, and a thousand such daemons still need them. |

## Wrong guesses
- One route is not always enough. Any route of the host's inside a range wins over it, also an `unreachable` one with a high metric, which the known issues used to recommend. Prefixes under such a route keep their own.
- Routes were removed with the guard last. Under a range that guard hid the range's route for a moment. A random test that checks after each single write found that, and two more orders like it.
- Dropping the policy's own guards inside ranges broke a branch that calls from inside its LAN, as its prefix no longer counted as one that the overlay had had. Tunnels now always pass a range by, so nothing in one is refused for holding a peer.

## Tests that went
Those of tokens, of lists of withdrawals and of a gateway's `neap forget` went with their mechanisms. Tests that used a withdrawal to lift a guard now check that it stays, and then forget it. `ranges.rs` and `withdrawing.rs` among the daemon's tests judge the same packets by the new rule.
The outside case `removed-subnet-stays-guarded.sh` demands that a withdrawal lift a guard, and so is outdated. `a_network_that_is_taken_out_can_be_forgotten_though_another_is_suspended` replaces it. Its other half still holds: the network's sources are no longer accepted.
