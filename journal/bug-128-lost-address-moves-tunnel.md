# Bug 128: a provider that loses its address costs its tunnel that provider

Open, with no test in the project. Found by a tester of this round's fixes, a Claude model that had not written them. The fix of bug 67 caused it, and stays because a tunnel that is never called is worse.

**How it shows.** A host has two tunnels without `bind` to a peer that lists no endpoints. Its second address goes for 15 s. The second tunnel comes up from the first address, and stays there when its own is back. Repair still holds.

**Cause.** `Locator::attempt` lets a tunnel share a source if the host has no other at that moment, and nothing moves it back.

**Set aside.** Refusing to share once a tunnel has had another source would bring bug 67 back on a host whose only address changes.
