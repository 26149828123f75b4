"""The network, the traffic, the timetable and the limits. Times are seconds from the start of the traffic.

Sites a to d have four meshed nodes each: 1 and 2 are gateways, and 3 and 4 have the clients.
The node e1 is stolen, and f1 is a branch behind one narrow tunnel.
"""

from dataclasses import dataclass
from itertools import combinations
from math import inf
from typing import Protocol

CORE = [f"{site}{number}" for site in "abcd" for number in "1234"]
NODES = [*CORE, "e1", "f1"]
WITNESSED = ["a3", "b3", "c1", "d4"]
XDP = {"a2": "both", "b3": "both", "c1": "both", "d4": "both", "c4": "send"}
OWN, ACME, BOLT, NEW_NETWORK = "10.126.0", "10.1.0", "10.2.0", "172.16.0"


@dataclass(frozen=True)
class Tunnel:
    a: str
    b: str
    ms: float
    mbit: float = 50
    tight: bool = False


BURSTY = Tunnel("c1", "d1", 10, tight=True)
TUNNELS = [
    *(Tunnel(a, b, 2) for a, b in combinations(CORE, 2) if a[0] == b[0]),
    Tunnel("a1", "b1", 10, 4, tight=True),
    Tunnel("a2", "b2", 14, 4, tight=True),
    Tunnel("a1", "c1", 12),
    Tunnel("a2", "c2", 18),
    Tunnel("b1", "c1", 14),
    Tunnel("b2", "c2", 20),
    BURSTY,
    Tunnel("c2", "d2", 16),
    Tunnel("b2", "d2", 70),
    Tunnel("d3", "e1", 20),
    Tunnel("d4", "e1", 20),
    Tunnel("c4", "f1", 10, 4, tight=True),
]
BUFFER_S = 0.1

UPGRADE, UPGRADE_EACH = 10, 5
FIRST_POLICY = 102
QUIET = (115, 195)
BURSTS = (195, 213)
FAULTS, FAULT_EACH, FAULT_LASTS = 220, 22, 12
CRASH, PARTITION = FAULTS + 4 * FAULT_EACH, FAULTS + 5 * FAULT_EACH
NEW_POLICY, SLEEPER_DIES, REVOCATION, SLEEPER_RETURNS = 356, 361, 363, 371
END, REPORTS_IN = 385, 397

# The manual gives these limits.
REPAIR_S = 10
HERDING_LOSS, HERDING_SPELLS = 0.01, 3
ACME_WEIGHT = 3
SLA_ROUNDING = 0.016
# The manual gives no figure for these.
POLICY_S = 3
SHARE_TOLERANCE = 0.1
GAME_QUEUE_MS, GAME_LOSS = 15, 0.001
SLA_MS = {"p50_ms": 1, "p99_ms": 3}
SLA_GAP_MS = 50
# Beyond these the machine was too busy, and the run is invalid.
LATE_P99_MS, LATE_WORST_MS, STARVED_SHARE = 2, 50, 0.1


def address(node: str, network: str = OWN) -> str:
    return f"{network}.{NODES.index(node) + 1}"


def underlay(node: str, host: int = 2) -> str:
    return f"198.51.100.{4 * NODES.index(node) + host}"


@dataclass(frozen=True)
class Flow:
    kind: str
    sender: str
    receiver: str
    pps: float = 50
    size: int = 100
    source: str = ACME
    destination: str = ACME
    start: float = 0
    stop: float = inf

    def __str__(self) -> str:
        return f"{self.kind} {self.sender}>{self.receiver}"

    @property
    def protected(self) -> bool:
        return self.kind.endswith("protected")

    @property
    def roomy(self) -> bool:
        """Whether its best path avoids the tunnels that the load fills."""
        sites = {self.sender[0], self.receiver[0]}
        return "f" not in sites and sites != {"a", "b"}


def both_ways(kind: str, a: str, b: str, start: float = 0) -> list[Flow]:
    return [Flow(kind, a, b, start=start), Flow(kind, b, a, start=start)]


# Each of these is a class. The measured ones begin after the upgrade, so that `neap sla` must know all their packets.
CLASSES = ["game", "protected", "measured", "measured-protected"]
FLOWS = [
    *both_ways("game", "a3", "d3"),
    *both_ways("game", "a4", "b4"),
    *both_ways("game", "b3", "c3"),
    Flow("game", "c4", "f1"),
    *both_ways("protected", "a4", "d4"),
    *both_ways("protected", "c3", "d3"),
    *(Flow("measured", a, b, start=110) for a, b in [("a4", "b3"), ("a4", "c4"), ("c4", "d4"), ("b4", "a3")]),
    *(Flow("measured-protected", a, b, start=110) for a, b in [("a3", "c3"), ("c4", "d4")]),
    # One pair's 4.7 Mbit/s fit on neither short way, so its flows must be split.
    *(Flow("heavy", "a3", "b3", 158 / rank, 1200, BOLT, BOLT) for rank in range(1, 13)),
    *(Flow("heavy", "a4", "b4", 40 / rank, 1200) for rank in range(1, 4)),
    Flow("forbidden", "a3", "c3", 10, destination=BOLT),
    Flow("forbidden", "d4", "b3", 10, source=BOLT),
    Flow("forbidden", "c4", "a4", 10, destination=OWN),
    Flow("forbidden", "b4", "d3", 10, source=OWN),
    *(Flow("stolen", a, b, 10) for a, b in [("e1", "d3"), ("e1", "d4"), ("e1", "a3"), ("c3", "e1"), ("d3", "e1")]),
    *(Flow("network", a, "b4", 10, 100, OWN, NEW_NETWORK, NEW_POLICY + POLICY_S) for a in ["c3", "d4"]),
]
# Bulk TCP. The first is a replica that competes with four of another tenant's backups. The last two are paced.
STREAMS = [
    Flow("replica", "c3", "f1", 0),
    *(Flow("backup", sender, "f1", 0, source=BOLT, destination=BOLT) for sender in ["c3", "c3", "c4", "c4"]),
    Flow("paced", "a4", "d4", 12),
    Flow("paced", "b3", "d3", 12),
]


def first_port(kind: str) -> int:
    return 20000 + 1000 * (CLASSES.index(kind) if kind in CLASSES else len(CLASSES))


class Workload(Protocol):
    """What the clients, the underlay and the witness need of this module, or of `together.workload`."""

    CORE: list[str]
    TUNNELS: list[Tunnel]
    FLOWS: list[Flow]
    STREAMS: list[Flow]
    WITNESSED: list[str]
    END: int
    REPORTS_IN: int

    def address(self, node: str, network: str = OWN) -> str: ...
    def underlay(self, node: str, host: int = 2) -> str: ...
    def first_port(self, kind: str) -> int: ...
