"""Plays the timetable. The seed picks the upgrade's order, and the first four faults' order and victims."""

import random
import signal
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from .. import wire, witness
from ..controls import forge_witness
from ..host import sleep_until, store
from ..play import start_recorders
from ..workload import QUIET
from . import tap
from . import workload as w
from .fleet import Fleet, Step

__all__ = ["Fleet", "play"]
WARM_UP_S = 15
Fault = tuple[float, str, list[list[str]]]


def draw_faults(draw: random.Random) -> list[Fault]:
    """Returns each fault's time, its kind, and its victim or its two sides."""
    single = [
        ("cut", draw.choice([[["a1"], ["b1"]], [["b1"], ["d1"]], [["a1"], ["c1"]]])),
        ("kill", [[draw.choice(["a1", "a2"])]]),
        ("pause", [[draw.choice(["c1", "d1"])]]),
        ("restart", [["d3"]]),
    ]
    draw.shuffle(single)
    faults = [
        *single,
        ("only the metered way", [["b1", "b2", "b3", "c1", "c2"], ["d1", "d2", "d3"]]),
        ("only the way abroad", [["a2", "b1", "b2", "b3"], ["d1", "d2", "d3"]]),
        ("damage", [["c1"], ["d1"]]),
    ]
    timed = [(float(w.FAULTS + turn * w.FAULT_EACH), kind, nodes) for turn, (kind, nodes) in enumerate(faults)]
    return [*timed, (w.FAULTS, "the found tunnel's cut", [["n1"], ["o1"]])]


def outages_of(faults: list[Fault]) -> wire.Outages:
    outages: wire.Outages = defaultdict(list)
    for at, kind, sides in faults:
        if len(sides) == 2 and kind != "damage":
            for a, b in ((a, b) for a in sides[0] for b in sides[1]):
                for direction in [(a, b), (b, a)]:
                    outages[direction].append((at, at + w.FAULT_LASTS))
    return outages


class Operator:
    def __init__(self, fleet: Fleet, zero: float) -> None:
        self.fleet, self.zero = fleet, zero
        self.threads = ThreadPoolExecutor(16)
        self.jobs: dict[str, Future[Any]] = {}
        self.seen: dict[str, Any] = {}

    def now(self) -> float:
        return time.time() - self.zero

    def wait(self, until: float) -> None:
        sleep_until(self.zero + until)

    def meanwhile(self, name: str, at: float, work: Callable[[], object]) -> None:
        def later() -> object:
            self.wait(at)
            return work()

        self.jobs[name] = self.threads.submit(later)

    def restart(self, node: str, crash: bool) -> None:
        start = time.time()
        self.fleet.end(node, crash)
        self.fleet.start(node)
        if node in w.CORE:
            witness.note_fault("restart", start, time.time(), down=[node])

    def upgrade(self, order: list[str]) -> None:
        for turn, node in enumerate(order):
            self.wait(w.UPGRADE + turn * w.UPGRADE_EACH)
            if turn == len(order) // 2:
                self.meanwhile("early", self.now(), lambda: self.fleet.seal_too_early(order[0]))
            self.restart(node, crash=self.fleet.control)

    def grow(self) -> None:
        self.wait(w.SEALING)
        self.seen["sealing"] = self.fleet.advance(Step.SEALED, "c3")
        self.seen["sealed_at"] = self.now()
        self.wait(w.RULES)
        start = time.time()
        self.seen["rules"] = self.fleet.advance(Step.RULES, "b3")
        self.seen["ruled_at"] = self.now()
        witness.note_fault("rules", start, time.time())
        self.fleet.invite()
        self.wait(w.JOINS)
        for node in w.MEMBERS[:2]:
            self.fleet.join(node)
        witness.note_fault("new load", self.zero + w.JOINED, self.zero + w.JOINED)

    def strike(self, at: float, kind: str, nodes: list[list[str]]) -> None:
        self.wait(at)
        start, node = self.zero + at, nodes[0][0]
        if len(nodes) == 2:
            if node in w.CORE:
                witness.note_fault(kind, start, start + w.FAULT_LASTS, sides=nodes)
            return
        if kind == "restart":
            self.restart(node, crash=self.fleet.control)
            return
        if kind == "pause":
            self.fleet.signal(node, signal.SIGSTOP)
            self.seen[kind] = [node, self.now()]
            self.wait(at + w.FAULT_LASTS)
            self.fleet.signal(node, signal.SIGCONT)
        else:
            self.fleet.end(node, crash=True)
            self.seen[kind] = [node, self.now()]
            self.meanwhile("late join", at + 1, lambda: self.fleet.join("p3"))
            self.meanwhile("partial sla", at + 1, lambda: self.fleet.run("c3", "sla", "--fleet"))
            self.wait(at + w.FAULT_LASTS)
            self.fleet.wipe(node)
            self.fleet.start(node)
        witness.note_fault(kind, start, time.time(), down=[node])

    def crash_member(self) -> None:
        if "p3" in self.fleet.running:
            self.fleet.end("p3", crash=True)
            self.fleet.wipe("p3")
            self.fleet.start("p3")


def play(fleet: Fleet, witness_program: str, seed: int) -> None:
    draw = random.Random(seed)
    order, faults = draw.sample(w.LISTED, len(w.LISTED)), draw_faults(draw)
    tun = tap.build()
    fleet.write(Step.OLD)
    zero = time.time() + WARM_UP_S
    recorders = start_recorders(w, zero, seed, lambda: tap.shape(tun, zero, outages_of(faults)))
    operator = Operator(fleet, zero)
    for node in w.LISTED:
        fleet.start(node, old=True)
    operator.wait(-8)
    subprocess.check_output([fleet.old, "apply", "configs/fleet.policy", "--socket", "/run/c1.sock"])
    operator.wait(-1)
    if any(fleet.ask(node, "status").get("reachable") != len(w.LISTED) - 1 for node in w.LISTED):
        raise OSError(f"the earlier release did not converge: {fleet.mishaps}")
    operator.wait(0)
    witnesses = witness.watch(w, witness_program)
    operator.upgrade(order)
    operator.grow()

    operator.wait(w.QUIET[1] - 5)
    seen = operator.seen
    seen["metrics"] = {node: fleet.metrics(node) for node in fleet.running}
    operator.meanwhile("leave", w.MEMBER_LEAVES, lambda: fleet.leave("p2"))
    operator.meanwhile("crash", w.MEMBER_CRASHES, operator.crash_member)
    for fault in faults:
        operator.strike(*fault)

    operator.wait(w.END + 11)
    seen |= {"sla": fleet.run("b2", "sla", "--fleet"), "hosts": fleet.ask("d1", "hosts")}
    minutes = [start for start in range(int(zero) + w.JOINED, int(zero) + w.END - 60) if start % 60 == 0]
    seen["minutes"] = [(start - zero, fleet.sla_of_minute("d1", start)) for start in minutes]
    seen |= {name: job.result() for name, job in operator.jobs.items()}
    for node in list(fleet.running):
        fleet.end(node, crash=True)
    for recorder in recorders:
        recorder.join()
    for watcher in witnesses:
        watcher.wait(20)
    setting = {"seed": seed, "zero": zero, "order": order, "faults": faults}
    store("operator", {**setting, **seen, "mishaps": fleet.mishaps, "starved": fleet.starved})
    store("witness", witness.check(witness_program))
    # The forgeries go into the quiet stretch. The witness's flow 12 leads from b1 to b3, and its node 4 is b2.
    forged = forge_witness(zero + w.QUIET[0] - QUIET[0], "/run/forged", direct=12, relay=4)
    store("witness-forged", witness.check(witness_program, forged))
