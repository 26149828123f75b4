"""Namespaces, processes and the clock."""

import ctypes
import gc
import json
import multiprocessing
import os
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

# That of the packaged service.
NICENESS = -10


def shell(lines: str) -> None:
    subprocess.run(["sh", "-ec", lines], check=True)


def within(node: str) -> list[str]:
    return ["nsenter", f"--net=/run/netns/{node}"]


@contextmanager
def namespace(node: str) -> Iterator[None]:
    """Sockets that this thread opens meanwhile belong to the node."""
    setns = ctypes.CDLL(None).setns
    with open("/proc/thread-self/ns/net") as home, open(f"/run/netns/{node}") as there:
        if setns(there.fileno(), 0):
            raise OSError(f"cannot enter {node}")
        try:
            yield
        finally:
            setns(home.fileno(), 0)


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def be_punctual() -> None:
    """Where real-time priority is refused, the run's lateness still tells whether it is valid."""
    gc.disable()
    with suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))


def record_apart(name: str, work: Callable[[], object]) -> multiprocessing.process.BaseProcess:
    """Does the work in a process of its own, and stores what it returns."""
    process = multiprocessing.get_context("fork").Process(target=lambda: store(name, work()), daemon=True)
    process.start()
    return process


def longest_stall_ms(core: int, start: float, end: float) -> float:
    """The longest that the core kept a program of the daemons' niceness waiting."""
    os.sched_setaffinity(0, [core])
    os.nice(NICENESS)
    sleep_until(start)
    longest, nap = 0.0, 0.01
    while (before := time.time()) < end:
        time.sleep(nap)
        longest = max(longest, time.time() - before - nap)
    return longest * 1e3


def store(name: str, value: object) -> None:
    Path(f"{name}.json").write_text(json.dumps(value))


def percentile(values: Sequence[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(len(values) * share))] if values else float("inf")


def lateness(seconds: Sequence[float]) -> dict[str, float]:
    return {"p99_ms": percentile(seconds, 0.99) * 1e3, "worst_ms": max(seconds) * 1e3}
