"""Judges the record in the working directory. `python3 -m promise_check.report` does so again after a run."""

import gc
import sys
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import TypeVar

from . import controls
from . import workload as w
from .checks import Findings
from .record import Record
from .together import controls as together
from .together.record import TappedRecord
from .together.tap import TAPPED

AnyRecord = TypeVar("AnyRecord", bound=Record)
Forgeries = Mapping[Callable[[AnyRecord], Findings], Callable[[AnyRecord], object]]


def doubts(record: Record) -> list[str]:
    """Prints how punctual the run was, and returns why it is invalid."""
    found = []
    for name, late in [("the shaper", record.wire["late"]), ("the sender", record.udp["late"])]:
        print(f"Lateness of {name}: {late['p99_ms']:.2f} ms at p99, {late['worst_ms']:.0f} at worst.")
        if late["p99_ms"] > w.LATE_P99_MS or late["worst_ms"] > w.LATE_WORST_MS:
            found.append(f"{name} lacked processor time")
    print(f"A daemon's thread waited for a core {record.operator['starved']:.1%} of its time, at most.")
    print(f"A core kept a program waiting for {record.stall_ms:.0f} ms, at most.")
    if record.operator["starved"] > w.STARVED_SHARE or record.stall_ms > w.LATE_WORST_MS:
        found.append("a daemon lacked processor time")
    return found


def judge(load: Callable[[], AnyRecord], forgeries: Forgeries[AnyRecord]) -> int:
    record, failed, blind = load(), [], []
    for promise, (verdict, *evidence) in record.witness.items():
        print(f"{verdict}: {promise}, by the witness", *evidence, sep="\n")
        if verdict != "held":
            failed.append(promise)
        elif record.forged_witness[promise][0] != "BROKEN":
            blind.append(f"{promise} passed a forged record")
    for check, forge in forgeries.items():
        findings = list(check(record))
        breaches = [f"  ! {text}" for held, text in findings if not held]
        examples = [f"    {text}" for held, text in findings if held][:3]
        print(f"{'BROKEN' if breaches else 'held'}: {check.__doc__}", *examples, *breaches, sep="\n")
        if breaches:
            failed.append(check.__name__)
            continue
        forge(forged := load())
        if all(held for held, _ in check(forged)):
            blind.append(f"{check.__name__} passed a forged record")
    invalid = doubts(record) + blind
    total = len(record.witness) + len(forgeries)
    print(f"Seed {record.operator['seed']}: {total - len(failed)} of {total} held.", *failed, sep="\n  not: ")
    if invalid:
        print("INVALID:", "; ".join(invalid))
    return 1 if failed else 2 if invalid else 0


def report() -> int:
    # A record has millions of objects and no cycles, so collecting would take most of the time.
    gc.disable()
    if Path(TAPPED).exists():
        return judge(TappedRecord, together.CONTROLS)
    return judge(lambda: Record(w), controls.CONTROLS)


if __name__ == "__main__":
    sys.exit(report())
