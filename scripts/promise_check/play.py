"""Plays the timetable. The seed picks the upgrade's order, the bursts, and the faults' order and victims."""

import os
import random
import signal
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from multiprocessing.process import BaseProcess

from . import clients, wire, witness
from . import workload as w
from .controls import forge_witness
from .fleet import Daemons, Fleet
from .host import longest_stall_ms, record_apart, shell, sleep_until, store

WARM_UP_S = 12


def draw_faults(draw: random.Random) -> list[tuple[float, str, list[list[str]]]]:
    """Returns each fault's time, its kind, and its victim or its two sides."""
    single = [
        ("cut", [["a1"], [draw.choice(["b1", "c1"])]]),
        ("one-way cut", draw.sample([["c1"], ["d1"]], 2)),
        ("kill", [[draw.choice(["a1", "b1"])]]),
        ("pause", [[draw.choice(["c1", "a2"])]]),
    ]
    draw.shuffle(single)
    sides = [[node for node in w.CORE if (node[0] == "d") == inside] for inside in (True, False)]
    faults = [*single, ("crash", [["d3"]]), ("partition", sides)]
    return [(w.FAULTS + turn * w.FAULT_EACH, kind, nodes) for turn, (kind, nodes) in enumerate(faults)]


def draw_outages(draw: random.Random, faults: list[tuple[float, str, list[list[str]]]]) -> wire.Outages:
    outages: wire.Outages = defaultdict(list)
    for direction in [(w.BURSTY.a, w.BURSTY.b), (w.BURSTY.b, w.BURSTY.a)]:
        starts = [second + draw.uniform(0, 0.9) for second in range(*w.BURSTS)]
        outages[direction] += [(start, start + draw.uniform(0.01, 0.06)) for start in starts]
    for at, kind, sides in faults:
        if len(sides) == 2:
            for a, b in ((a, b) for a in sides[0] for b in sides[1]):
                for direction in [(a, b)] if kind == "one-way cut" else [(a, b), (b, a)]:
                    outages[direction].append((at, at + w.FAULT_LASTS))
    return outages


def upgrade(fleet: Fleet, zero: float, order: list[str]) -> dict[str, float]:
    """Returns when each node's old daemon had ended."""
    fleet.write(policy=False)
    upgraded = {}
    for turn, node in enumerate(order):
        sleep_until(zero + w.UPGRADE + turn * w.UPGRADE_EACH)
        start = time.time()
        fleet.end(node, crash=False)
        upgraded[node] = time.time() - zero
        fleet.start(node)
        if node in w.CORE:
            witness.note_fault("upgrade", start, time.time(), down=[node])
    return upgraded


def strike(fleet: Daemons, start: float, kind: str, nodes: list[list[str]]) -> None:
    sleep_until(start)
    if len(nodes) == 2:
        witness.note_fault(kind, start, start + w.FAULT_LASTS, sides=nodes)
        return
    [[node]] = nodes
    if kind == "pause":
        fleet.signal(node, signal.SIGSTOP)
        sleep_until(start + w.FAULT_LASTS)
        fleet.signal(node, signal.SIGCONT)
    else:
        fleet.end(node, crash=True)
        if kind == "kill":
            sleep_until(start + w.FAULT_LASTS)
            fleet.wipe(node)
        fleet.start(node)
    witness.note_fault(kind, start, time.time(), down=[node])


def change_policy(fleet: Fleet, zero: float) -> list[object]:
    """Adds a network. Then it revokes e1 while its neighbour d3 is dead, which returns with the older policy."""
    fleet.write(network=True)
    sleep_until(zero + w.NEW_POLICY)
    reports = [fleet.apply("a4")]
    fleet.write(network=True, revoked=True)
    sleep_until(zero + w.SLEEPER_DIES)
    fleet.end("d3", crash=True)
    sleep_until(zero + w.REVOCATION)
    reports.append(fleet.apply("b3", "--force"))
    sleep_until(zero + w.SLEEPER_RETURNS)
    fleet.start("d3")
    witness.note_fault("kill", zero + w.SLEEPER_DIES, time.time(), down=["d3"])
    return reports


def start_recorders(load: w.Workload, zero: float, seed: int, shape: Callable[[], object]) -> list[BaseProcess]:
    # The shaper has a core to itself, or it would keep the daemons that it wakes waiting.
    first, *others = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, [first])
    shaper = record_apart("wire", shape)
    os.sched_setaffinity(0, others)
    return [
        shaper,
        *(record_apart(f"stall-{core}", partial(longest_stall_ms, core, zero, zero + load.END)) for core in others),
        record_apart("udp", lambda: clients.play_udp(load, zero, seed)),
        record_apart("tcp", lambda: clients.play_tcp(load, zero)),
    ]


def play(fleet: Fleet, witness_program: str, seed: int) -> None:
    draw = random.Random(seed)
    order, faults = draw.sample(w.NODES, len(w.NODES)), draw_faults(draw)
    outages = draw_outages(draw, faults)
    tun = wire.build(w, w.NODES, list(w.XDP))
    shell(f"""ip -n b4 link add lan up type veth peer name lan-end
        ip -n b4 link set lan-end up
        ip -n b4 address add {w.address("b4", w.NEW_NETWORK)}/24 dev lan""")
    fleet.write(upgraded=False, policy=False)
    zero = time.time() + WARM_UP_S
    recorders = start_recorders(w, zero, seed, lambda: wire.shape(w, tun, zero, outages))
    for node in w.NODES:
        fleet.start(node, old=True)
    sleep_until(zero - 1)
    if any(fleet.ask(node, "status").get("reachable") != len(w.NODES) - 1 for node in w.NODES):
        raise OSError(f"the earlier release did not converge: {fleet.mishaps}")
    sleep_until(zero)
    witnesses = witness.watch(w, witness_program)
    upgraded = upgrade(fleet, zero, order)

    sleep_until(zero + w.FIRST_POLICY)
    fleet.write()
    for node in w.NODES:
        fleet.ask(node, "reload")
    applied = [fleet.apply("c3")]
    # A refusal stays in the record and fails its check, but the rest of the run needs the policy.
    if not applied[0].get("applied"):
        fleet.apply("c3", "--force")
    if fleet.seals:
        fleet.seal("c3")
    sleep_until(zero + w.QUIET[1] - 5)
    xdp = {node: fleet.ask(node, "status").get("xdp") for node in w.XDP}
    start, end = (zero + moment for moment in w.BURSTS)
    witness.note_fault("bursts", start, end, sides=[[w.BURSTY.a], [w.BURSTY.b]])
    for at, kind, nodes in faults:
        strike(fleet, zero + at, kind, nodes)
    applied += change_policy(fleet, zero)

    sleep_until(zero + w.REPORTS_IN - 1)
    sla = {flow.sender: fleet.ask(flow.sender, "sla") for flow in w.FLOWS if flow.kind.startswith("measured")}
    for node in w.NODES:
        fleet.end(node, crash=True)
    for recorder in recorders:
        recorder.join()
    for watcher in witnesses:
        watcher.wait(20)
    answers = {"applied": applied, "xdp": xdp, "sla": sla, "mishaps": fleet.mishaps, "starved": fleet.starved}
    setting = {"seed": seed, "zero": zero, "seals": fleet.seals}
    store("operator", {**setting, "upgraded": upgraded, "faults": faults, **answers})
    store("witness", witness.check(witness_program))
    store("witness-forged", witness.check(witness_program, forge_witness(zero, "/run/forged")))
