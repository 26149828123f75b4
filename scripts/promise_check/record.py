"""A run's stored record, and the figures that several checks take from it."""

import json
from itertools import pairwise
from math import inf
from pathlib import Path
from typing import Any

from .clients import Trace
from .workload import Flow, Workload


class Record:
    def __init__(self, w: Workload) -> None:
        def load(name: str) -> Any:
            return json.loads(Path(f"{name}.json").read_text())

        self.wire, self.udp, self.operator, self.witness = map(load, ["wire", "udp", "operator", "witness"])
        self.forged_witness = load("witness-forged")
        self.stall_ms = max(load(file.stem) for file in Path().glob("stall-*.json"))
        self.flows: list[tuple[Flow, Trace]] = list(zip(w.FLOWS, self.udp["traces"], strict=True))
        self.streams: list[tuple[Flow, Trace]] = list(zip(w.STREAMS, load("tcp"), strict=True))

    def of(self, *kinds: str) -> list[tuple[Flow, Trace]]:
        return [(flow, trace) for flow, trace in self.flows + self.streams if flow.kind in kinds]


def lost(trace: Trace, start: float = 0, end: float = inf) -> list[float]:
    """When the packets were sent, in that span, that never arrived."""
    arrived = {number for number, _ in trace["got"]}
    return [at for number, at in enumerate(trace["sent"]) if start <= at < end and number not in arrived]


def delays_ms(trace: Trace, start: float = 0, end: float = inf) -> list[float]:
    """The delays of the packets that were sent in that span, and arrived."""
    sent = trace["sent"]
    return [(at - sent[number]) * 1e3 for number, at in trace["got"] if start <= sent[number] < end]


def gaps(flow: Flow, trace: Trace, end: float) -> list[tuple[float, float]]:
    return list(pairwise(sorted([flow.start, end, *(at for _, at in trace["got"])])))
