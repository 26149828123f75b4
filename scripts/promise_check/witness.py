"""Runs neap-witness on the nodes of the four large sites. It judges the five promises by traffic of its own."""

import re
import subprocess
from pathlib import Path

from .host import within
from .workload import Workload


def watch(w: Workload, program: str) -> list[subprocess.Popen[bytes]]:
    lines = [f"[[node]]\nname = '{n}'\noverlay = '{w.address(n)}'\nunderlay = '{w.underlay(n)}'" for n in w.CORE]
    tunnels = [t for t in w.TUNNELS if t.a in w.CORE and t.b in w.CORE]
    lines += [f"[[tunnel]]\na = '{t.a}'\nb = '{t.b}'\ntight = {str(t.tight).lower()}" for t in tunnels]
    lines += [f"[[udp]]\nto = {w.WITNESSED}\nbytes = 100\nper_second = 5"]
    Path("plan.toml").write_text("\n".join(lines))
    command = [program, "watch", "plan.toml", "--out", "witness", "--seconds", str(w.END), "--node"]
    with open("witness.log", "a") as log:
        return [subprocess.Popen([*within(node), *command, node], stdout=log, stderr=log) for node in w.CORE]


def note_fault(what: str, start: float, end: float, **nodes: object) -> None:
    with open("faults.toml", "a") as file:
        file.write(f"[[fault]]\nwhat = '{what}'\nfrom = {start - 0.05}\nuntil = {end + 0.05}\n")
        file.writelines(f"{key} = {names}\n" for key, names in nodes.items())


def check(program: str, records: str = "witness") -> dict[str, list[str]]:
    """Returns each promise's verdict, followed by its lines of evidence."""
    command = [program, "check", "plan.toml", "--faults", "faults.toml", *map(str, Path(records).iterdir())]
    answer = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    found = re.findall(r"^(\S[^:]*): (.*\n(?: .*\n)*)", answer.stdout, re.MULTILINE)
    if not found:
        raise OSError("neap-witness gave no verdict")
    return {promise: text.splitlines() for promise, text in found}
