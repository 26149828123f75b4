"""Samples what the daemons and the whole machine have spent their time on."""

import os
import time
from dataclasses import dataclass, field
from pathlib import Path

TICK = 1 / os.sysconf("SC_CLK_TCK")
# These threads of a daemon do nearly all of its work. The control thread has the program's name.
BUSY_THREADS = ("neap", "forward")


@dataclass
class Sample:
    """Seconds so far. A daemon's are listed by its node's id and its process id."""

    at: float
    machine: dict[str, float]
    daemons: dict[tuple[int, int], dict[str, float]] = field(default_factory=dict)


class Sampler:
    def __init__(self, lab: int) -> None:
        self.lab = lab
        self.nodes: dict[int, int] = {}
        self.thread_names: dict[str, str] = {}
        self.samples: list[Sample] = []

    def sample(self) -> None:
        user, nice, system, idle, disk, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
        ticks = {"busy": user + nice + system + irq + softirq, "idle": idle, "disk": disk, "stolen": steal}
        sample = Sample(time.time(), {name: count * TICK for name, count in ticks.items()})
        for pid in descendants(self.lab):
            try:
                if node := self.node_of(pid):
                    sample.daemons[node, pid] = self.spent_by(pid)
            except (FileNotFoundError, ProcessLookupError):
                continue
        self.samples.append(sample)

    def node_of(self, pid: int) -> int | None:
        if pid not in self.nodes:
            words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            if words[1:3] == ["run", "--config"]:
                self.nodes[pid] = int(Path(words[3]).stem)
        return self.nodes.get(pid)

    def spent_by(self, pid: int) -> dict[str, float]:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        spent = {"own code": int(fields[11]) * TICK, "kernel": int(fields[12]) * TICK, "waiting for a core": 0.0}
        for thread in os.listdir(f"/proc/{pid}/task"):
            folder = f"/proc/{pid}/task/{thread}"
            if self.thread_names.get(thread, "neap").startswith("neap"):
                self.thread_names[thread] = Path(f"{folder}/comm").read_text()
            if self.thread_names[thread].startswith(BUSY_THREADS):
                spent["waiting for a core"] += int(Path(f"{folder}/schedstat").read_text().split()[1]) / 1e9
        return spent

    def around(self, start: float, end: float) -> tuple[Sample, Sample]:
        """The samples nearest to the two times, which are never the same one."""
        first = min(self.samples[:-1], key=lambda it: abs(it.at - start))
        return first, min((it for it in self.samples if it.at > first.at), key=lambda it: abs(it.at - end))


def descendants(pid: int, depth: int = 3) -> list[int]:
    """The lab starts its daemons from a process of its sandbox, at most so far down."""
    try:
        lists = [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/children")]
    except (FileNotFoundError, ProcessLookupError):
        return []
    children = [int(child) for text in lists for child in text.split()]
    if len(children) == 1 and depth:
        return children + descendants(children[0], depth - 1)
    return children


def by_node(first: Sample, last: Sample, what: str) -> dict[int, float]:
    return {key[0]: spent[what] - first.daemons.get(key, {}).get(what, 0) for key, spent in last.daemons.items()}


def cores(first: Sample, last: Sample) -> dict[str, float]:
    """How many cores each activity took on average. The rest of the busy ones is the lab's, with the kernel's relay."""
    span = last.at - first.at
    machine = {name: (spent - first.machine[name]) / span for name, spent in last.machine.items()}
    own, kernel, waiting = (
        sum(by_node(first, last, what).values()) / span for what in ("own code", "kernel", "waiting for a core")
    )
    rest = machine.pop("busy") - own - kernel
    return {"own code": own, "kernel": kernel, "rest": rest, **machine, "threads waiting": waiting}
