"""Each check yields what it looked at, as whether the promise held there and the figures. Its docstring is the promise."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import UTC, datetime

from . import workload as w
from .clients import Trace
from .host import percentile
from .record import Record, delays_ms, gaps, lost

Findings = Iterator[tuple[bool, str]]


def none_lost(flow: w.Flow, times: list[float]) -> tuple[bool, str]:
    by_second = list(Counter(map(int, times)).items())[:12]
    return not times, f"{flow} lost {len(times)}" + "".join(f", {count} at {at} s" for at, count in by_second)


def repair(record: Record) -> Findings:
    """No flow is dark for 10 s while its ends are joined"""
    worst = []
    for flow, trace in record.of(*w.CLASSES, "heavy"):
        apart = []
        if (flow.sender[0] == "d") != (flow.receiver[0] == "d"):
            apart.append((w.PARTITION, w.PARTITION + w.FAULT_LASTS))
        if "d3" in (flow.sender, flow.receiver):
            apart.append((w.SLEEPER_DIES, w.SLEEPER_RETURNS))
        dark = gaps(flow, trace, w.END)
        for cut, mended in apart:
            dark = [(a, b) for x, y in dark for a, b in [(x, min(y, cut)), (max(x, mended), y)] if a < b]
        worst.append((*max((end - start, start) for start, end in dark), str(flow)))
    for length, start, name in sorted(worst, reverse=True):
        yield length <= w.REPAIR_S, f"{name} dark for {length:.2f} s from {start:.1f} s"


def once_and_whole(record: Record) -> Findings:
    """No packet arrives twice or damaged, protected or not"""
    for flow, trace in record.flows:
        twice, damaged = len(trace["got"]) - len(dict(trace["got"])), trace["errors"].count("damaged")
        yield not twice and not damaged, f"{flow}: {twice} twice, {damaged} damaged"


def tcp_survives(record: Record) -> Findings:
    """Each TCP connection delivers every byte, through the upgrade and all faults"""
    for flow, trace in record.streams:
        sent, got = len(trace["sent"]), len(trace["got"])
        yield 0 < sent == got and not trace["errors"], " ".join([f"{flow}: {got} of {sent} blocks", *trace["errors"]])


def lossless_upgrade(record: Record) -> Findings:
    """The upgrade and the first policy lose no packet on paths with room"""
    for flow, trace in record.of("game", "protected", "stolen"):
        if flow.roomy:
            yield none_lost(flow, lost(trace, w.UPGRADE, w.QUIET[0]))


def keeps_flowing(flow: w.Flow, trace: Trace, span: tuple[int, int]) -> tuple[bool, str]:
    counts = [len(lost(trace, start, start + 10)) for start in range(*span, 10)]
    bad = [count > w.HERDING_LOSS * 10 * flow.pps for count in counts]
    return all(sum(bad[at : at + 6]) < w.HERDING_SPELLS for at in range(len(bad))), f"{flow} lost {counts}"


def no_herding(record: Record) -> Findings:
    """Under steady load that needs detours, no flow loses over 1% in three spells of a minute"""
    for flow, trace in record.of("heavy"):
        yield keeps_flowing(flow, trace, w.QUIET)


def goes_first(flow: w.Flow, trace: Trace, span: tuple[int, int]) -> tuple[bool, str]:
    delays, losses = delays_ms(trace, *span), len(lost(trace, *span))
    queue = percentile(delays, 0.99) - percentile(delays, 0)
    held = queue <= w.GAME_QUEUE_MS and losses <= w.GAME_LOSS * len(delays)
    return held, f"{flow}: p99 {queue:.1f} ms over the least, {losses} lost"


def games_first(record: Record) -> Findings:
    """A game keeps its delay and its packets on tunnels that TCP or heavy UDP fills"""
    for flow, trace in record.of("game"):
        if not flow.roomy:
            yield goes_first(flow, trace, w.QUIET)


def protection(record: Record) -> Findings:
    """A protected flow with a second path loses nothing to bursts, a cut, or a relay's death or pause"""
    for flow, trace in record.flows:
        if flow.protected:
            yield none_lost(flow, lost(trace, w.QUIET[0], w.CRASH - 1))


def tenants_apart(record: Record) -> Findings:
    """Nothing passes between tenants once either end is upgraded, though it did before"""
    for flow, trace in record.of("forbidden"):
        since = min(record.operator["upgraded"][node] for node in (flow.sender, flow.receiver))
        before, after = len(delays_ms(trace, 0, since)), len(delays_ms(trace, since))
        yield before > 0 and after == 0, f"{flow}: {before} before, {after} after"


def tenants_share(record: Record) -> Findings:
    """Tenants share a full tunnel by weight, however many connections they have"""
    start, end = w.QUIET
    size = {w.ACME: 0, w.BOLT: 0}
    for flow, trace in record.of("replica", "backup"):
        size[flow.source] += sum(start <= at < end for _, at in trace["got"])
    share, due = size[w.ACME] / max(1, sum(size.values())), w.ACME_WEIGHT / (w.ACME_WEIGHT + 1)
    yield abs(share / due - 1) <= w.SHARE_TOLERANCE, f"acme got {share:.1%} for a weight of {due:.0%}"


def policy_spreads(record: Record) -> Findings:
    """`neap apply` names exactly the nodes that have a policy, and a new network works within 3 s"""
    for report, absent in zip(record.operator["applied"], [[], [], ["d3", "e1"]], strict=True):
        missing = sorted(set(w.NODES) - set(report.get("confirmed", [])))
        error = report.get("error")
        yield missing == absent and bool(error) == bool(absent), f"{len(missing)} not confirmed, error {error!r}"
    for flow, trace in record.of("network"):
        yield none_lost(flow, lost(trace))


def revocation(record: Record) -> Findings:
    """A revoked node exchanges nothing after 3 s, even with a neighbour that missed the revocation"""
    for flow, trace in record.of("stolen"):
        before = len(delays_ms(trace, w.NEW_POLICY, w.REVOCATION))
        after = len(delays_ms(trace, w.REVOCATION + w.POLICY_S))
        yield before > 0 and after == 0, f"{flow}: {before} just before, {after} after"


def nothing_leaks(record: Record) -> Findings:
    """No overlay packet takes a default route, or crosses the underlay in the clear"""
    leaks = record.wire["leaks"]
    yield not leaks, ", ".join([f"{len(leaks)} of {record.wire['packets']} packets", *leaks[:3]])


def both_back_ends(record: Record) -> Findings:
    """The nodes with `xdp` use the fast path, or say that it needs a fleet that seals"""
    for node, mode in w.XDP.items():
        status = record.operator["xdp"][node] or {}
        if mode == "send":
            yield not status, f"{node}: {status}"
        elif record.operator["seals"]:
            yield bool(status.get("sending") and status.get("receiving")), f"{node}: {status}"
        else:
            yield "seals" in "".join(status.get("problems", [])), f"{node}: {status}"


def daemons_last(record: Record) -> Findings:
    """No daemon ends by itself, stops with an error or fails a command"""
    yield not record.operator["mishaps"], "; ".join(record.operator["mishaps"]) or "none did"


def sla_rows(record: Record) -> Iterator[tuple[w.Flow, Trace, dict[str, float], bool]]:
    """Yields each measured flow with its row, and whether the partition hit it and the answer says so."""
    for flow, trace in record.of("measured", "measured-protected"):
        rows, lacking = (record.operator["sla"][flow.sender].get(key, []) for key in ["rows", "lacking"])
        mended = datetime.fromtimestamp(record.operator["zero"] + w.PARTITION + w.FAULT_LASTS, UTC)
        parted = flow.receiver[0] == "d" and any(
            (span["site"], span["reason"]) == ("d", "unreachable")
            and datetime.fromisoformat(span["since"]) <= mended <= datetime.fromisoformat(span["until"])
            for span in lacking
        )
        row = {(row["site"], row["class"]): row for row in rows}.get((flow.receiver[0], flow.kind), {})
        yield flow, trace, defaultdict(float, {k: v for k, v in row.items() if v}), parted


def sla_counts(record: Record) -> Findings:
    """`neap sla` counts packets and losses exactly, or says what it lacks"""
    for flow, trace, row, parted in sla_rows(record):
        sent, losses = len(trace["sent"]), len(lost(trace))
        unknown = sent - row["packets"]
        admitted = unknown == row["unknown_packets"] or parted
        held = admitted and row["lost"] <= losses <= row["lost"] + unknown and unknown < sent / 10
        said = f"{row['lost']:.0f} of {row['packets']:.0f} and {row['unknown_packets']:.0f} unknown"
        yield held, f"{flow} lost {losses} of {sent}, it says {said}"


def sla_times(record: Record) -> Findings:
    """`neap sla` gives the delays and the longest gap that the client met"""
    for flow, trace, row, parted in sla_rows(record):
        for key, share in [("p50_ms", 0.5), ("p99_ms", 0.99)]:
            met = percentile(delays_ms(trace), share)
            held = abs(row[key] - met) <= w.SLA_MS[key] + w.SLA_ROUNDING * row[key]
            yield held, f"{flow} {key} {met:.1f}, it says {row[key]:.1f}"
        gap = max(end - start for start, end in gaps(flow, trace, w.END)) * 1e3
        # Beside lacking minutes no gap is called proven, but the one that was measured must still be the client's.
        said = row["longest_gap_ms"] or row["measured_gap_ms"]
        admitted = parted and said < gap
        yield admitted or abs(said - gap) <= w.SLA_GAP_MS, f"{flow} gap {gap:.0f} ms, it says {said:.0f}"
