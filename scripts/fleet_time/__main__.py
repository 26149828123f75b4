"""Plays a scenario in which some nodes die together and start again together, and says where the time went.

    python3 -m fleet_time NEAP_LAB SCENARIO [OPTIONS OF `neap-lab run`...]

`scripts/bench-fleet` keeps such a scenario as site.json. docs/lab/lab.md explains the lines.
"""

import json
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

from .phases import Network, found_all, read_changes, repaired
from .usage import Sampler, by_node, cores

# A failure is repaired within this many seconds, and a fleet has settled so long after its start.
SETTLES_S = 10


def play(command: list[str]) -> tuple[Sampler, dict[str, float]]:
    """Gives the samples, and the time of the lab's first line about each step."""
    times: dict[str, float] = {}
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as lab:
        sampler = Sampler(lab.pid)

        def listen() -> None:
            for line in lab.stdout or []:
                for step in ("made ", "] kill ", "] start "):
                    if step in line:
                        times.setdefault(step.strip("] "), time.time())

        threading.Thread(target=listen, daemon=True).start()
        while lab.poll() is None:
            sampler.sample()
            time.sleep(1 - time.time() % 1)
    return sampler, times


def in_cores(sampler: Sampler, start: float, end: float) -> str:
    return ", ".join(f"{name} {count:.1f}" for name, count in cores(*sampler.around(start, end)).items())


def describe(name: str, start: float, ends: dict[int, float], network: Network, sampler: Sampler) -> None:
    order = sorted(ends, key=lambda node: ends[node])
    if not order:
        print(f"{name}: no node took part")
        return
    tail = len(order) * 9 // 10
    half, most, last = (ends[order[place]] - start for place in (len(order) // 2, tail, -1))
    print(f"{name}, {len(order)} nodes: half {half:.2f} s, 90% {most:.2f}, last {last:.2f}")
    print(f"  cores up to 90%: {in_cores(sampler, start, start + most)}")
    samples = sampler.around(start, start + last)
    own, kernel = by_node(*samples, "own code"), by_node(*samples, "kernel")
    traits: dict[str, dict[int, float]] = {
        "tunnels": {node: len(network.tunnels[node]) for node in order},
        "on a core, s": {node: own[node] + kernel[node] for node in own},
        "waiting for one, s": by_node(*samples, "waiting for a core"),
    }

    def means(values: dict[int, float]) -> str:
        groups = order[tail:], order[:tail] or order
        return "/".join(f"{statistics.mean(values.get(node, 0) for node in group):.3g}" for group in groups)

    print("  last tenth/others: " + "; ".join(f"{trait} {means(values)}" for trait, values in traits.items()))


def summarise(report: dict[str, Any]) -> None:
    broken = [it["name"] for it in report["promises"] if it["verdict"] == "broken"]
    print(f"broken: {broken}; invalid: {[reason[:60] for reason in report['invalid']]}")
    parts = report["run"]["excess_ms"]
    for name, figures in {"outage, s": report["outage_s"], "excess, ms": report["last_minute"]["excess_ms"]}.items():
        print(f"{name}: p50 {figures['p50']:.3g}, p99 {figures['p99']:.3g}")
    if parts:
        print("  p99 by cause: " + ", ".join(f"{cause} {it['p99']:.3g}" for cause, it in parts.items()))
    print(f"lost {report['last_minute']['loss']:.3%}; shaped {report['run']['shaper']['pps']:.0f} packets/s")


def main() -> None:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    lab, path, *options = sys.argv[1:]
    scenario = json.loads(Path(path).read_text())
    network = Network(scenario)
    dead = {network.ids[event["node"]] for event in scenario["events"] if event["do"] == "kill"}
    with tempfile.TemporaryDirectory() as folder:
        report, logs = Path(folder, "report.json"), Path(folder, "logs")
        sampler, times = play([lab, "run", path, "--report", str(report), "--logs", str(logs), *options])
        if len(times) < 3 or not report.exists():
            sys.exit("The run did not get as far as a death and a return. Try it with `neap-lab run`.")
        summarise(json.loads(report.read_text()))
        changes = read_changes(logs)
    everyone = set(network.ids.values())
    start, death, back = times["made"], times["kill"], times["start"]
    print(f"news crosses the network in {max(network.news_takes([node]) for node in everyone):.2f} s")
    ends = {node: found_all(changes[node], 0, everyone - {node}) for node in everyone}
    describe("start", start, ends, network, sampler)
    print(f"steady cores: {in_cores(sampler, death - SETTLES_S, death - 1)}")
    repairs = {node: repaired(changes[node], death, death + SETTLES_S, dead) for node in everyone - dead}
    describe("repair", death, {node: at for node, at in repairs.items() if at}, network, sampler)
    ends = {node: found_all(changes[node], back, everyone - {node} if node in dead else dead) for node in everyone}
    describe("return", back, ends, network, sampler)


main()
