"""Each check yields what it looked at, as whether the promise held there and the figures. Its docstring is the promise."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from typing import Any

from .. import checks
from ..checks import Findings, none_lost
from ..clients import Trace
from ..host import percentile
from ..record import delays_ms, gaps, lost
from ..workload import ACME, SLA_MS, SLA_ROUNDING, Flow
from . import workload as w
from .record import TappedRecord


def is_never(flow: Flow) -> bool:
    return flow.kind in ("backup", "paced")


def without_a_way(flow: Flow) -> list[tuple[int, int]]:
    """The spans in which the flow's rules leave it no path."""
    if (w.site(flow.sender) == "d") == (w.site(flow.receiver) == "d"):
        return []
    starts = [w.ONLY_METERED] * is_never(flow) + [w.ONLY_ABROAD] * (flow.source == ACME)
    return [(start, start + w.FAULT_LASTS) for start in starts]


def repair(record: TappedRecord) -> Findings:
    """No flow is dark for 10 s while its rules allow a path"""
    worst = []
    for flow, trace in record.of(*w.CLASSES, "call", "heavy"):
        dark = gaps(flow, trace, min(flow.stop, w.END))
        for cut, mended in without_a_way(flow):
            dark = [(a, b) for x, y in dark for a, b in [(x, min(y, cut)), (max(x, mended), y)] if a < b]
        worst.append((*max((end - start, start) for start, end in dark), f"{flow} from {flow.source}"))
    for length, start, name in sorted(worst, reverse=True):
        yield length <= w.REPAIR_S, f"{name} dark for {length:.2f} s from {start:.1f} s"


def no_packet_loops(record: TappedRecord) -> Findings:
    """No sealed packet is sent to a node that it has visited, nor relayed twice"""
    loops = [path for path in record.packets if len({path[0].sender, *(hop.receiver for hop in path)}) <= len(path)]
    examples = [f"{' '.join(f'{hop.sender}>{hop.receiver}' for hop in path)} at {path[0].at:.2f} s" for path in loops[:3]]
    yield bool(record.packets) and not loops, ", ".join([f"{len(loops)} of {len(record.packets)} packets", *examples])


def once_and_whole(record: TappedRecord) -> Findings:
    """No packet arrives twice or damaged, though a line repeats and damages them"""
    repeated, damaged = record.wire["repeated"], record.wire["damaged"]
    yield repeated > 0 and damaged > 0, f"the line repeated {repeated} and damaged {damaged}"
    yield from checks.once_and_whole(record)


def lossless_upgrade(record: TappedRecord) -> Findings:
    """The rolling upgrade loses no packet on paths with room"""
    for flow, trace in record.flows:
        if w.is_roomy(flow) and not flow.start:
            yield none_lost(flow, lost(trace, w.UPGRADE, w.SEALING))


def lossless_changes(record: TappedRecord) -> Findings:
    """Sealing, rules, joins and found tunnels lose no packet on paths with room"""
    for flow, trace in record.flows:
        if w.is_roomy(flow):
            # Once acme must stay within `eu`, its way out of site a is one of the full lines. `no_herding` judges that.
            is_confined = flow.source == ACME and w.site(flow.sender) == "a"
            yield none_lost(flow, lost(trace, w.SEALING, w.RULES if is_confined else w.FAULTS - 1))


def lossless_restart(record: TappedRecord) -> Findings:
    """An orderly restart of a sealing end loses none of its packets, bound or not"""
    [at] = [at for at, kind, _ in record.operator["faults"] if kind == "restart"]
    for flow, trace in record.flows:
        if "d3" in (flow.sender, flow.receiver):
            yield none_lost(flow, lost(trace, at - 1, at + w.FAULT_LASTS))


def policies_apply(record: TappedRecord) -> Findings:
    """`neap apply` refuses format 2 beside nodes of 0.4.1, and afterwards all nodes confirm each policy"""
    early = record.operator["early"]
    yield early["status"] == 1 and not early.get("applied"), f"too early: status {early['status']}, {early.get('verdict')}"
    for step in ["sealing", "rules"]:
        report = record.operator[step]
        missing = sorted(set(w.LISTED) - set(report.get("confirmed", [])))
        yield not report["status"] and not missing, f"{step}: status {report['status']}, unconfirmed {missing}"


def sealed_from_end_to_end(record: TappedRecord) -> Findings:
    """A packet crosses all its relays as one ciphertext"""
    start, end = w.SETTLED
    followed = Counter(
        (path[0].sender, path[-1].receiver)
        for path in record.packets
        if start <= path[0].at < end and len(path) > 1 and path[0].has(w.NEVER)
    )
    for flow, trace in record.of("backup"):
        got, seen = len(delays_ms(trace, start, end)), followed[flow.sender, flow.receiver]
        # A packet at either edge of the span may be counted on one side only.
        yield got > 0 and seen >= got - 2, f"{flow}: {got} arrived, and {seen} were followed on the wire"


def kernel_relays(record: TappedRecord) -> Findings:
    """The kernel relays for a paused daemon until its lease ends, and for a dead one not at all"""
    for kind, limit in [("pause", w.LEASE_S), ("kill", w.DEAD_S)]:
        node, at = record.operator[kind]
        since = [it.at - at for it in record.sent_by(node) if at < it.at < at + w.FAULT_LASTS - 1]
        last = max(since, default=0)
        # Without a kernel that relays, nothing would leave so late.
        relayed = kind == "kill" or last > w.DEAD_S / 2
        yield relayed and last <= limit, f"{node} sent {len(since)} packets, for {last:.3f} s after its {kind}"
    for node in w.XDP:
        tunnels = sum(value for name, value in record.operator["metrics"][node].items() if "neap_xdp_tunnels" in name)
        yield tunnels > 0, f"{node} has {tunnels:.0f} directions in XDP"


def trespasses(record: TappedRecord, is_closed: Callable[[str, str], bool], *sizes: int) -> tuple[bool, str]:
    since = record.operator["ruled_at"]
    times = [(it.at, ends) for ends, line in record.lines.items() if is_closed(*ends) for it in line if it.has(*sizes)]
    late = Counter(f"{a}>{b} at {at:.0f} s" for at, (a, b) in times if at >= since)
    before = len(times) - late.total()
    return before > 0 and not late, f"{before} before the rule, {late.total()} after it {dict(late.most_common(4))}"


def is_metered(a: str, b: str) -> bool:
    return {a, b} == {w.METERED.a, w.METERED.b}


def never_metered(record: TappedRecord) -> Findings:
    """No backup crosses the metered tunnel once `neap apply` has ended, even when no other way is left"""
    yield trespasses(record, is_metered, w.NEVER)


def stays_within(record: TappedRecord) -> Findings:
    """No packet or copy of acme leaves `eu` once `neap apply` has ended, even when no other way is left"""
    # A packet must cross the border to be abroad. Between two nodes there, a message of its size is the tunnel's own.
    yield trespasses(record, lambda a, b: (a[0] in w.ABROAD) != (b[0] in w.ABROAD), w.WITHIN, w.WITHIN_BULK)


def takes(record: TappedRecord, kind: str, sites: str, ms: float, size: int = w.FREE) -> Findings:
    for flow, trace in record.of(kind):
        if {flow.sender, flow.receiver} == {f"{site}{1 if site in 'no' else 3}" for site in sites} and flow.size == size:
            met = percentile(delays_ms(trace, *w.SETTLED), 0.5)
            yield ms <= met <= ms + w.PATH_MS, f"{flow} takes {met:.1f} ms, where its path has {ms}"


def pays_for_gain_only(record: TappedRecord) -> Findings:
    """Only the class that may pay for its gain takes the metered tunnel, and the others their best allowed path"""
    yield from takes(record, "premium", "ad", 9)
    yield from takes(record, "game", "ad", 20)
    yield from takes(record, "backup", "ad", 20, w.NEVER)


def tunnels_are_found(record: TappedRecord) -> Findings:
    """Tunnels that save delay are found and used, also from NAT to NAT, and one that saves 1 ms is not opened"""
    yield from takes(record, "game", "no", 3)
    yield from takes(record, "game", "bc", 13)
    for node, metrics in record.operator["metrics"].items():
        found, due = metrics.get("neap_found_tunnels", 0), sum(node in (it.a, it.b) for it in w.WORTH_FINDING)
        yield found == due, f"{node} has found {found:.0f}"


def no_herding(record: TappedRecord) -> Findings:
    """Behind the kernel's shapers no flow loses over 1% in three spells of a minute"""
    # The first spell holds the moment at which the rules come, and the last ends with the quiet.
    span = (w.RULES // 10 * 10, w.QUIET[1])
    for flow, trace in record.of("heavy", *w.CLASSES, "call"):
        yield checks.keeps_flowing(flow, trace, span)


def games_first(record: TappedRecord) -> Findings:
    """A game keeps its delay and its packets behind a shaper that heavy UDP fills"""
    for flow, trace in record.of("game"):
        if (flow.sender, flow.receiver) == ("a3", "b3"):
            yield checks.goes_first(flow, trace, w.QUIET)


def protection(record: TappedRecord) -> Findings:
    """A protected flow with a second allowed path loses nothing to a cut, or a relay's death or pause"""
    for flow, trace in record.of("protected"):
        yield none_lost(flow, lost(trace, w.QUIET[0], w.ONLY_METERED - 1))


def servers_join(record: TappedRecord) -> Findings:
    """Servers join, also while a gateway is dead, each has its own id, and one that has left is gone"""
    hosts = {host["name"]: host for host in record.operator["hosts"]}
    yield sorted(hosts) == sorted(set(w.NODES) - {"p2"}), f"`neap hosts` lists {' '.join(hosts)}"
    ids = [host["id"] for host in hosts.values()]
    yield len(set(ids)) == len(ids), f"their ids are {ids}"
    for flow, trace in record.of("stray"):
        before, after = len(delays_ms(trace, 0, w.MEMBER_LEAVES)), len(delays_ms(trace, w.MEMBER_LEAVES + 20))
        yield before > 0 and not after, f"{flow}: {before} before it left, {after} after"


def sla_rows(record: TappedRecord, answer: dict[str, Any]) -> Iterator[tuple[str, list[Trace], dict[str, Any]]]:
    traces = defaultdict(list)
    for flow, trace in record.of("measured"):
        traces[w.site(flow.sender), w.site(flow.receiver), "acme" if flow.source == ACME else "bolt"].append(trace)
    rows = answer.get("rows", [])
    by_key = {(row["from_site"], row["site"], row["tenant"]): row for row in rows if row["class"] == "measured"}
    for key, same in traces.items():
        yield "{}>{} {}".format(*key), same, defaultdict(lambda: None, by_key.get(key, {}))


def fleet_sla_counts(record: TappedRecord) -> Findings:
    """`neap sla --fleet` gives each tenant's loss within a tenth, or a range that holds it, also of a server that left"""
    for name, traces, row in sla_rows(record, record.operator["sla"]):
        sent, losses = sum(len(it["sent"]) for it in traces), sum(len(lost(it)) for it in traces)
        known, least, loss = row["packets"] or 0, row["lost"] or 0, losses / sent
        held = (1 - w.SLA_UNKNOWN) * sent <= known <= sent and least <= losses <= least + sent - known
        held &= bool(row["lacking_minutes"]) or known + (row["unknown_packets"] or 0) == sent
        held &= row["loss"] is None or abs(row["loss"] - loss) <= max(w.SLA_SHARE * loss, w.SLA_LOSS)
        held &= row["most_loss"] is None or loss <= row["most_loss"] + 1e-6
        said = {key: row[key] for key in ["unknown_packets", "loss", "most_loss", "lacking_minutes"]}
        yield held, f"{name} lost {losses} of {sent}, it says {least} of {known}, {said}"


def fleet_sla_times(record: TappedRecord) -> Findings:
    """`neap sla --fleet` gives each tenant's delays, or a range that holds them"""
    for name, traces, row in sla_rows(record, record.operator["sla"]):
        delays = [delay for trace in traces for delay in delays_ms(trace)]
        met, said = percentile(delays, 0.5), row["p50_ms"] or 0
        yield abs(said - met) <= SLA_MS["p50_ms"] + SLA_ROUNDING * said, f"{name} p50 {met:.1f} ms, it says {said:.1f}"
        met, least, most = percentile(delays, 0.99), row["p99_ms"] or 0, row["most_p99_ms"] or float("inf")
        held = least > 0 and least * (1 - w.SLA_SHARE) <= met <= most * (1 + w.SLA_SHARE)
        yield held, f"{name} p99 {met:.1f} ms, it says {least:.1f} to {most:.1f}"


def fleet_sla_proves(record: TappedRecord) -> Findings:
    """What `neap sla --fleet` calls proven of a single minute is within a tenth of what the receivers saw"""
    proven = 0
    for start, answer in record.operator["minutes"]:
        for name, traces, row in sla_rows(record, answer):
            spans = [(start + edge, start + 60 - edge) for edge in (w.SLA_EDGE_S, -w.SLA_EDGE_S)]
            if row["loss"] is not None:
                proven += 1
                least, most = (sum(len(lost(it, *span)) for it in traces) / row["packets"] for span in spans)
                held = least * (1 - w.SLA_SHARE) - w.SLA_LOSS <= row["loss"] <= most * (1 + w.SLA_SHARE) + w.SLA_LOSS
                yield held, f"{name} from {start:.0f} s lost {least:.2%} to {most:.2%}, it says {row['loss']:.2%}"
            if row["most_p99_ms"] is not None and not row["lacking_minutes"]:
                met = [percentile([ms for it in traces for ms in delays_ms(it, *span)], 0.99) for span in spans]
                held = row["p99_ms"] * (1 - w.SLA_SHARE) <= max(met) and min(met) <= row["most_p99_ms"] * (1 + w.SLA_SHARE)
                yield held, f"{name} from {start:.0f} s had a p99 of {max(met):.1f} ms, it says {row['p99_ms']:.1f}"
    yield proven > 0, f"{proven} figures of loss were proven"


def fleet_sla_admits(record: TappedRecord) -> Findings:
    """`neap sla --fleet` names a dead node, marks its site's rows and exits with 3, and otherwise names none"""
    deaths: dict[str, list[str]] = {"partial sla": record.operator["kill"][:1], "sla": []}
    for name, dead in deaths.items():
        answer = record.operator[name]
        partial = {row["from_site"] for row in answer.get("rows", []) if row["is_partial"]}
        held = (answer.get("unheard"), answer["status"], partial) == (dead, 3 * len(dead), set(map(w.site, dead)))
        yield held, f"status {answer['status']}, unheard {answer.get('why_unheard')}, partial sites {sorted(partial)}"
