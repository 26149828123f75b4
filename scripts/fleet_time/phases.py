"""Reads from the daemons' change logs when each had finished a phase."""

import heapq
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any


@dataclass
class Change:
    at: float
    dest: int
    cause: str


def read_changes(logs: Path) -> dict[int, list[Change]]:
    changes = defaultdict(list)
    for path in sorted(logs.glob("*.changes")):
        for words in map(str.split, path.read_text().splitlines()):
            if len(words) > 3 and words[1] == "route":
                changes[int(path.name.split(".")[0])].append(Change(int(words[0]) / 1e6, int(words[2]), words[3]))
    return changes


def found_all(changes: list[Change], since: float, dests: set[int]) -> float:
    """When the last of these destinations had first got a route. It is infinite if one never did."""
    missing = set(dests)
    for change in changes:
        if change.at >= since and change.cause != "lost":
            missing.discard(change.dest)
            if not missing:
                return change.at
    return float("inf")


def repaired(changes: list[Change], since: float, until: float, dead: set[int]) -> float | None:
    """The last repair of a route to a living node, if any needed one."""
    repairs = (it for it in changes if it.dest not in dead and it.cause in ("repair", "found"))
    return max((it.at for it in repairs if since <= it.at < until), default=None)


class Network:
    """A scenario's nodes by their ids, which count from 1."""

    def __init__(self, scenario: dict[str, Any]) -> None:
        self.ids = {node["name"]: number for number, node in enumerate(scenario["nodes"], 1)}
        self.tunnels: dict[int, list[tuple[int, float]]] = defaultdict(list)
        for tunnel in scenario["tunnels"]:
            a, b = self.ids[tunnel["a"]], self.ids[tunnel["b"]]
            self.tunnels[a].append((b, tunnel["delay_ms"] / 1e3))
            self.tunnels[b].append((a, tunnel["delay_ms"] / 1e3))

    def news_takes(self, sources: Iterable[int]) -> float:
        """The seconds that news from the nearest of these nodes needs to reach the farthest node."""
        ahead, reached = [(0.0, node) for node in sources], dict[int, float]()
        while ahead:
            delay, node = heapq.heappop(ahead)
            if node not in reached:
                reached[node] = delay
                for far, more in self.tunnels[node]:
                    heapq.heappush(ahead, (delay + more, far))
        return max(reached.values())
