"""Pairs each check with a small forgery of the record that it must catch."""

from collections.abc import Callable

from ..checks import Findings, daemons_last, nothing_leaks, tcp_survives
from ..controls import delay_games, deliver_last, drop
from . import checks
from . import workload as w
from .record import OVERHEAD, Message, TappedRecord

Forgery = Callable[[TappedRecord], object]


def send(a: str, b: str, at: float, payload: int) -> Forgery:
    return lambda record: record.lines[a, b].append(Message(at, a, b, payload + OVERHEAD.start, 0, 0))


def send_back(record: TappedRecord) -> None:
    [*_, last] = path = record.packets[-1]
    record.packets[-1] = [*path, last._replace(sender=last.receiver, receiver=path[0].sender)]


def encrypt_anew(record: TappedRecord) -> None:
    record.packets = [path[:1] if 0 < path[0].at - w.SETTLED[0] < 0.2 else path for path in record.packets]


def relay_when_dead(record: TappedRecord) -> None:
    node, at = record.operator["kill"]
    send(node, "a3", at + 2 * w.DEAD_S, w.FREE)(record)


def drop_in_restart(record: TappedRecord) -> None:
    [at] = [at for at, kind, _ in record.operator["faults"] if kind == "restart"]
    drop("call", at + 10, at + 10.03)(record)


def delay(kind: str, sender: str, ms: float) -> Forgery:
    def forge(record: TappedRecord) -> None:
        for flow, trace in record.of(kind):
            trace["got"] = [(number, at + ms / 1e3 * (flow.sender == sender)) for number, at in trace["got"]]

    return forge


def misstate(key: str, change: Callable[[float], float]) -> Forgery:
    def forge(record: TappedRecord) -> None:
        for answer in [record.operator["sla"], *(it for _, it in record.operator["minutes"])]:
            for row in answer["rows"]:
                row[key] = row[key] if row[key] is None else change(row[key])

    return forge


CONTROLS: dict[Callable[[TappedRecord], Findings], Forgery] = {
    checks.repair: drop("game", w.FAULTS, w.FAULTS + 10.1),
    checks.no_packet_loops: send_back,
    checks.once_and_whole: deliver_last("protected"),
    tcp_survives: drop("paced", w.END - 1, w.REPORTS_IN),
    checks.lossless_upgrade: drop("game", 50, 50.03),
    checks.lossless_changes: drop("game", 100, 100.03),
    checks.lossless_restart: drop_in_restart,
    checks.policies_apply: lambda record: record.operator["rules"]["confirmed"].pop(),
    checks.sealed_from_end_to_end: encrypt_anew,
    checks.kernel_relays: relay_when_dead,
    checks.never_metered: send("a2", "d2", w.ONLY_METERED, w.NEVER),
    checks.stays_within: send("a1", "c1", w.ONLY_ABROAD, w.WITHIN),
    checks.pays_for_gain_only: delay("game", "a3", -11),
    checks.tunnels_are_found: delay("game", "n1", 3),
    checks.no_herding: drop("heavy", 160, 191, every=60),
    checks.games_first: delay_games,
    checks.protection: drop("protected", w.FAULTS, w.FAULTS + 0.03),
    checks.servers_join: deliver_last("stray"),
    checks.fleet_sla_counts: misstate("lost", lambda lost: lost + 1),
    checks.fleet_sla_times: misstate("p50_ms", lambda ms: ms + 4),
    checks.fleet_sla_proves: misstate("loss", lambda loss: loss + 0.001),
    checks.fleet_sla_admits: lambda record: record.operator["partial sla"].update(unheard=[]),
    nothing_leaks: lambda record: record.wire["leaks"].append("forged"),
    daemons_last: lambda record: record.operator["mishaps"].append("forged"),
}
