"""The network, the traffic, the timetable and the limits. Times are seconds from the start of the traffic.

Sites a to d have three meshed nodes each: 1 and 2 are gateways, and 3 has the clients. All but c are tagged `eu`.
From a to d the metered tunnel is fastest, the way through c is next, and the way through b is slowest.
The relays n1 and o1 are each behind a NAT, and p1 to p3 join a pool in site a.
"""

from itertools import combinations

from ..workload import ACME, BOLT, OWN, Flow, Tunnel

CORE = [f"{site}{number}" for site in "abcd" for number in "123"]
BEHIND_NAT, MEMBERS = ["n1", "o1"], ["p1", "p2", "p3"]
LISTED = CORE + BEHIND_NAT
NODES = LISTED + MEMBERS
WITNESSED = ["a3", "b3", "c3", "d3"]
XDP = ["c1", "d2"]
ABROAD = "cno"

METERED = Tunnel("a2", "d2", 5, tight=True)
# The kernel's tbf narrows these two. It has a bucket, and the Python shaper has none.
SHAPED = [Tunnel("a1", "b1", 10, tight=True), Tunnel("a2", "b2", 14, tight=True)]
TBF = "rate 4mbit burst 50kb latency 100ms"
INVENTORY = [
    *(Tunnel(a, b, 2) for a, b in combinations(CORE, 2) if a[0] == b[0]),
    *SHAPED,
    METERED,
    Tunnel("a1", "c1", 8),
    Tunnel("a2", "c2", 12),
    Tunnel("c1", "d1", 8),
    Tunnel("c2", "d2", 12),
    Tunnel("b1", "d1", 15),
    Tunnel("b2", "d2", 18),
    *(Tunnel(gateway, node, ms) for gateway, ms in [("c1", 30), ("c2", 32)] for node in BEHIND_NAT),
]
# The underlay has these ways too. The last saves only 1 ms.
WORTH_FINDING, USELESS = [Tunnel("b1", "c1", 9, tight=True), Tunnel("n1", "o1", 3)], Tunnel("b3", "d3", 18, tight=True)
TUNNELS = [*INVENTORY, *WORTH_FINDING, USELESS, *(Tunnel(a, b, 2) for a in CORE[:3] for b in MEMBERS)]

UPGRADE, UPGRADE_EACH = 20, 5
SEALING, RULES, JOINS, JOINED = 92, 122, 130, 140
QUIET = (150, 230)
# By now a minute's hold has passed since the rules came, and since the tunnels were found.
SETTLED = (220, 230)
FAULTS, FAULT_EACH, FAULT_LASTS = 230, 22, 12
ONLY_METERED, ONLY_ABROAD, DAMAGE = (FAULTS + turn * FAULT_EACH for turn in (4, 5, 6))
MEMBER_LEAVES, MEMBER_CRASHES = 300, 350
END, REPORTS_IN = 390, 415

# The manual gives these limits.
REPAIR_S = 10
SLA_SHARE, SLA_LOSS = 0.1, 0.0001
# It gives no figure for these. The lease is 150 ms, and longer on a late host.
PATH_MS = 2.5
DEAD_S, LEASE_S = 0.1, 1
SLA_UNKNOWN = 0.1
# A packet that is sent this near to the end of a minute may be counted in either.
SLA_EDGE_S = 1


def address(node: str, network: str = OWN) -> str:
    """A member's id is not known beforehand, so it announces an address in the next network."""
    return f"{network[:-1]}{int(node in MEMBERS)}.{NODES.index(node) + 1}"


def underlay(node: str, host: int = 2) -> str:
    return f"198.51.100.{4 * NODES.index(node) + host}"


def site(node: str) -> str:
    return "a" if node in MEMBERS else node[0]


def is_roomy(flow: Flow) -> bool:
    """Whether its best path in the first fleet avoids the directions that the load fills."""
    return site(flow.receiver) != "b" or site(flow.sender) in "bd"


# The wire knows a flow's rule by its size. The tenant acme stays within `eu`, and backups never take the metered tunnel.
FREE, NEVER, WITHIN, FREE_BULK, WITHIN_BULK = 100, 280, 440, 1000, 1200


def flow(kind: str, a: str, b: str, tenant: str = BOLT, start: float = 0, stop: float = END) -> Flow:
    size = WITHIN if tenant == ACME else NEVER if kind == "backup" else FREE
    return Flow(kind, a, b, 50, size, tenant, tenant, start, stop)


def both_ways(kind: str, a: str, b: str, tenant: str = BOLT, start: float = 0) -> list[Flow]:
    return [flow(kind, a, b, tenant, start), flow(kind, b, a, tenant, start)]


CLASSES = ["game", "protected", "premium", "backup", "measured"]
FLOWS = [
    *(it for sites in ["ab", "ad", "bc", "cd"] for it in both_ways("game", f"{sites[0]}3", f"{sites[1]}3")),
    *both_ways("game", "n1", "o1"),
    *both_ways("premium", "a3", "d3"),
    *both_ways("backup", "a3", "d3"),
    *both_ways("protected", "a3", "c3"),
    *both_ways("protected", "d3", "b3", ACME),
    flow("protected", "d3", "a3", ACME),
    *both_ways("call", "a3", "d3", ACME),
    *both_ways("call", "p1", "d3", ACME, JOINED),
    flow("backup", "p1", "d3", start=JOINED),
    *both_ways("call", "p3", "c3", start=ONLY_METERED),
    # This goes on after its receiver has left.
    flow("stray", "c3", "p2", start=JOINED),
    *(flow("measured", a, b, ACME, JOINED) for a, b in [("a3", "d3"), ("p1", "d3"), ("d3", "a3")]),
    *(flow("measured", a, b, BOLT, JOINED) for a, b in [("a3", "d3"), ("b3", "c3"), ("n1", "o1")]),
    flow("measured", "p2", "c3", start=JOINED, stop=MEMBER_LEAVES - 1),
    # The first 4.7 Mbit/s fit behind neither shaper, so they must be split. The last 3 Mbit/s have room.
    *(Flow("heavy", "a3", "b3", 158 / rank, WITHIN_BULK) for rank in range(1, 13)),
    *(Flow("heavy", "p1", "b3", 40 / rank, FREE_BULK, BOLT, BOLT, JOINED) for rank in range(1, 4)),
    *(Flow("heavy", "c3", "d3", 165 / rank, FREE_BULK, BOLT, BOLT) for rank in range(1, 6)),
]
# A segment may have any size, so these have both rules.
STREAMS = [Flow("paced", "d3", "a3", 12), Flow("paced", "b3", "d3", 12)]


def first_port(kind: str) -> int:
    return 20000 + 1000 * (CLASSES.index(kind) if kind in CLASSES else len(CLASSES))
