# Anycast asks who has a connection

## The problem

Only the sender [remembered a connection's node](anycast-connections.md). When a LAN went over to its other gateway, a game's UDP session went to that gateway's nearest server for good.
TCP [searched](bugs/bug-914-second-gateway-resets-anycast.md): it tried one node after another, read retransmissions as denials, and both gateways withheld resets that seemed to come from wrong guesses.
The last of five silent nodes took 27 s. The search, the denials and a Bloom filter for the first guess had 290 lines, nine constants, four known issues and four expected failures.

| option | verdict |
|---|---|
| A LAN's gateways share their tables | Each connection costs a message even if no gateway ever fails, a gateway must know its peers, and it does nothing for a start without state. Not built. |
| A server passes on what it does not have | The packet starts a second trail, and could pass a node twice. Not built. |
| A server asks its kernel | That is exact for TCP sockets, but a UDP server has one socket for all sessions, and what the host forwards has none. Not built. |
| **A server notes what it delivers, and a sender asks** | Chosen. The server uses the sender's table with itself as the node, so its notes outlast a restart or a kill with no new code. |

## The details that mattered

- **A new UDP flow must not wait.** Nothing tells it from one that has come over, so it goes to the nearest node while the question is out. That node then has a note of it too. So a server remembers which ingress a flow comes by, and the node that is being guessed discounts the asker's own packets.
- **The last to have seen it wins, and not the first.** The oldest claim looked simpler, as a stray packet is always younger than its session. But a server that has failed and returned has the oldest note of a session that has moved.
- **TCP waits,** since one segment at a wrong node ends it. The first segment is held, so an idle connection's request costs a round trip and no timeout.
- **Questions are gathered for 10 ms,** a hundred to a packet. 20,000 sessions that come over at once to three servers take about 1,200 packets of questions and answers.
- **Connections from before the second node** have no note, since noting every connection to every address would cost all other traffic. A node that had the address alone says that it cannot tell, which ranks between a claim and a denial.

## What its tester found

A Claude model that had not written the code found two regressions on real daemons. Both ended in a guess among several nodes that could not tell.

- **Bug 1270.** Servers whose `accept` named only their clients never heard of each other, took no notes, and a change of gateway reset 20 connections of 20. A refused announcement of one of its own addresses now makes that anycast for a node. The first fix knew only `accept`, and the same came back by `protect` (bug 1276).
- **Bug 1271.** A connection that had been idle since before the upgrade had no note anywhere. So the option of asking the kernel was half right: a node now reads its host's sockets once, when it begins to serve an anycast address. That misses a service behind DNAT (bug 1277, open), which needs the same from the table of tracked connections.

## What was kept

The rule that tells a busy client's queries from sessions stays. The first plan was that the servers' answers would replace it, but a server knows no better whether a port has been drawn again.

## Cost

A server's daemon looks each anycast packet up once, and writes 32 bytes to its mirror for each connection. A new UDP flow, other than a DNS query, costs 9 bytes to each of the address's nodes and 12 back. An address with one node costs nothing.
Beside servers of 0.4.1, which do not answer, an unknown TCP connection waits a second and then goes to the first node: the search is not kept for them.

The tests of the search went with it. `packet/tests/switch/anycast/asking.rs` judges the same cases by the new rule, which is stricter: no segment reaches a wrong node at all.
