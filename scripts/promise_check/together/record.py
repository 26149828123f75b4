"""A run's record, with the path of every sealed packet on the wire."""

from collections import defaultdict
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from typing import NamedTuple

from ..record import Record
from . import workload as w
from .tap import NOTE, TAPPED

# What a message has beyond its UDP payload: two headers, the trail and the options, and the tags of both ciphers.
OVERHEAD = range(60, 160)
# The witness's tracers have this ECN field, and any size.
TRACER = 1


class Message(NamedTuple):
    at: float
    sender: str
    receiver: str
    size: int
    ecn: int
    tag: int

    def has(self, *payloads: int) -> bool:
        return self.ecn != TRACER and any(self.size - payload in OVERHEAD for payload in payloads)


@cache
def tapped() -> tuple[dict[tuple[str, str], list[Message]], list[list[Message]]]:
    names = {int(w.underlay(node).split(".")[-1]): node for node in w.NODES}
    lines, packets = defaultdict(list), defaultdict(list)
    for at, a, b, size, ecn, tag in NOTE.iter_unpack(Path(TAPPED).read_bytes()):
        message = Message(at, names[a], names[b], size, ecn, tag)
        lines[names[a], names[b]].append(message)
        if tag:
            packets[tag].append(message)
    return lines, list(packets.values())


class TappedRecord(Record):
    def __init__(self) -> None:
        super().__init__(w)
        lines, packets = tapped()
        self.lines = {ends: list(messages) for ends, messages in lines.items()}
        self.packets = list(packets)

    def sent_by(self, node: str) -> Iterator[Message]:
        return (message for ends, messages in self.lines.items() if ends[0] == node for message in messages)
