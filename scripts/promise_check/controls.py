"""Pairs each check with a small forgery of the record that it must catch."""

import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

from . import checks
from . import workload as w
from .record import Record

Forgery = Callable[[Record], object]


def drop(kind: str, start: float, end: float, every: int = 1) -> Forgery:
    def forge(record: Record) -> None:
        for _, trace in record.of(kind):
            trace["got"] = [(number, at) for number, at in trace["got"] if number % every or not start <= at < end]

    return forge


def deliver_last(kind: str) -> Forgery:
    def forge(record: Record) -> None:
        for _, trace in record.of(kind):
            trace["got"].append((len(trace["sent"]) - 1, w.END))

    return forge


def delay_games(record: Record) -> None:
    for _, trace in record.of("game"):
        trace["got"] = [(number, at if number % 50 else at + 0.02) for number, at in trace["got"]]


def overstate(key: str, by: int) -> Forgery:
    def forge(record: Record) -> None:
        for answer in record.operator["sla"].values():
            for row in answer["rows"]:
                row[key] = (row[key] or 0) + by

    return forge


CONTROLS: dict[Callable[[Record], checks.Findings], Forgery] = {
    checks.repair: drop("game", w.FAULTS, w.FAULTS + 10.1),
    checks.once_and_whole: deliver_last("protected"),
    checks.tcp_survives: drop("paced", w.END - 1, w.REPORTS_IN),
    checks.lossless_upgrade: drop("game", 50, 50.03),
    checks.no_herding: drop("heavy", 125, 156, every=60),
    checks.games_first: delay_games,
    checks.protection: drop("protected", w.FAULTS, w.FAULTS + 0.03),
    checks.tenants_apart: deliver_last("forbidden"),
    checks.tenants_share: drop("replica", *w.QUIET, every=2),
    checks.policy_spreads: lambda record: record.operator["applied"][2]["confirmed"].append("d3"),
    checks.revocation: deliver_last("stolen"),
    checks.nothing_leaks: lambda record: record.wire["leaks"].append("forged"),
    checks.both_back_ends: lambda record: record.operator["xdp"]["c1"].update(receiving=0, problems=[]),
    checks.daemons_last: lambda record: record.operator["mishaps"].append("forged"),
    checks.sla_counts: overstate("lost", 1),
    checks.sla_times: overstate("p50_ms", 4),
}


def forge_event(at: int, event: dict[str, Any], second: float, direct: int, relay: int) -> list[tuple[int, dict[str, Any]]]:
    """Breaks each of the witness's promises. Its flows 0, 4 and `direct` have one hop, and `relay` could relay the last."""
    match event:
        case {"resumed": resumed}:
            return [(at, {"resumed": resumed | {"after": 0}})]
        case {"got": {"flow": 1}} if 130 < second < 141:
            return []
        case {"got": {"flow": 2} as got} if 130 < second < 131:
            return [
                (at, {"got": got | {"relays": 20}}),
                *((at, {kind: {"what": "forged"}}) for kind in ["corrupt", "clear"]),
            ]
        case {"got": {"flow": 0}} if 150 < second < 151:
            return [(at + 300_000, event)]
        case {"got": {"flow": 4}} if 110 < second < 195:
            return [(at + 4_000, event)]
        case {"got": got} if got["flow"] == direct and 150 < second < 170:
            return [(at, {"got": got | {"relays": 1}})]
        case {"hop": {"ttl": 1} as hop} if hop["flow"] == direct and 150 < second < 170:
            return [(at, {"hop": hop | {"node": relay}}), (at, {"hop": hop | {"ttl": 2}})]
    return [(at, event)]


def forge_witness(zero: float, directory: str, direct: int = 11, relay: int = 0) -> str:
    Path(directory).mkdir()
    for file in Path("witness").iterdir():
        header, *events = map(json.loads, file.read_text().split("\n")[:-1])
        forged = [line for at, event in events for line in forge_event(at, event, at / 1e6 - zero, direct, relay)]
        forged.sort(key=lambda line: line[0])
        Path(directory, file.name).write_text("".join(f"{json.dumps(line)}\n" for line in [header, *forged]))
    return directory
