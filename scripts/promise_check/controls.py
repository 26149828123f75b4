"""Pairs each check with a small forgery of the record that it must catch."""

from collections.abc import Callable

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
    checks.both_back_ends: lambda record: record.operator["xdp"]["c1"].update(receiving=0),
    checks.daemons_last: lambda record: record.operator["mishaps"].append("forged"),
    checks.sla_counts: overstate("lost", 1),
    checks.sla_times: overstate("p50_ms", 4),
}
