"""The inventory at each step from release 0.4.1 on, and the commands of a pool and of the fleet's SLA."""

import json
import shutil
import subprocess
import time
from enum import IntEnum
from pathlib import Path
from typing import Any

from ..fleet import Daemons
from ..host import within
from ..workload import ACME, BOLT, OWN
from . import workload as w


class Step(IntEnum):
    OLD, SEALED, RULES = range(3)


class Fleet(Daemons):
    def __init__(self, old: str, new: str, control: bool) -> None:
        super().__init__(old, new, control, w.LISTED)

    def inventory(self, step: Step) -> str:
        rules = step >= Step.RULES and not self.control
        lines = [f"networks = {[f'{network}.0/24' for network in (OWN, BOLT)]}", "policy.key = '/run/admin.key'"]
        if step >= Step.SEALED:
            lines += ["policy.format = 2", f"policy.sealed = {json.dumps(not self.control)}"]
        if rules:
            lines += ["[discover]"]
        for site in "abcdno":
            lines += [f"[[site]]\nname = '{site}'", "tags = ['eu']" * (rules and site not in w.ABROAD)]
        for node in w.LISTED:
            lines += [
                f"[[node]]\nname = '{node}'\nsite = '{node[0]}'",
                f"endpoint = '{w.underlay(node)}'" * (node in w.CORE),
                f"public_key = '{self.keys[node].strip()}'\nconfig.private_key_file = '/run/{node}.key'",
                f"config.control_socket = '/run/{node}.sock'\nconfig.state_dir = '/run/{node}.state'",
                f"config.change_log = {json.dumps(str(Path.cwd() / f'{node}.changes'))}",
                f"config.addresses = ['{w.address(node, ACME)}/32']" * (node[0] not in w.ABROAD),
                "config.xdp = 'both'" * (node in w.XDP),
            ]
        for tunnel in w.INVENTORY:
            lines += [f"[[tunnel]]\na = '{tunnel.a}'\nb = '{tunnel.b}'", "metered = true" * (rules and tunnel == w.METERED)]
        for name in w.CLASSES:
            streams = ", { protocol = 'tcp' }" * (name == "backup")
            lines += [
                f"[[class]]\nname = '{name}'\npriority = '{'normal' if name == 'backup' or self.control else 'high'}'",
                f"match = [{{ protocol = 'udp', ports = ['{w.first_port(name)}-{w.first_port(name) + 999}'] }}{streams}]",
                "protect = true" * (name == "protected" and not self.control),
                {"backup": "metered = 'never'", "premium": "metered = '5ms'"}.get(name, "") * rules,
            ]
        lines += [f"[[tenant]]\nname = 'acme'\nprefixes = ['{ACME}.0/16']", "within = ['eu']" * rules]
        lines += [f"[[tenant]]\nname = 'bolt'\nprefixes = ['{BOLT}.0/16']"]
        if step >= Step.RULES:
            networks = [f"{w.address('p1', tenant).rpartition('.')[0]}.0/24" for tenant in (ACME, BOLT)]
            lines += [f"[[pool]]\nname = 'servers'\nsite = 'a'\nsize = 4\nmay_announce = {networks}"]
        return "\n".join(filter(None, lines))

    def write(self, step: Step, directory: str = ".") -> None:
        Path(directory, "fleet.toml").write_text(self.inventory(step))
        program = self.old if step == Step.OLD else self.new
        subprocess.check_output([program, "fleet", "fleet.toml", "--out", "configs"], cwd=directory)

    def run(self, node: str, *words: str) -> dict[str, Any]:
        """Runs a command that may rightly fail, and returns its answer with its exit status."""
        command = [self.new, *words, "--json", "--socket", f"/run/{node}.sock"]
        answer = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
        return {**json.loads(answer.stdout or "{}"), "status": answer.returncode, "stderr": answer.stderr}

    def sla_of_minute(self, node: str, start: int) -> dict[str, Any]:
        since, until = (time.strftime("%Y-%m-%d %H:%M", time.localtime(it)) for it in (start, start + 60))
        return self.run(node, "sla", "--fleet", "--since", since, "--until", until)

    def seal_too_early(self, node: str) -> dict[str, Any]:
        shutil.copytree("configs", "early/configs")
        shutil.copy("fleet.toml.ids", "early")
        self.write(Step.SEALED, "early")
        return self.run(node, "apply", "early/configs/fleet.policy", "--check")

    def advance(self, step: Step, node: str) -> dict[str, Any]:
        self.write(step)
        report = self.run(node, "apply", "configs/fleet.policy")
        if step == Step.SEALED:
            for each in w.LISTED:
                self.ask(each, "reload")
        return report

    def must(self, node: str, *words: str) -> bool:
        answer = subprocess.run([*within(node), self.new, *words], capture_output=True, text=True, timeout=60, check=False)
        if answer.returncode:
            self.mishaps.append(f"{node} failed `{words[0]}`: {answer.stderr.strip()}")
        return not answer.returncode

    def invite(self) -> None:
        Path("/run/token").write_bytes(subprocess.check_output([self.new, "invite", "fleet.toml", "--pool", "servers"]))

    def join(self, node: str) -> None:
        Path(f"/run/{node}").mkdir()
        config = Path(f"/run/{node}/neap.toml")
        addresses = [f"{w.address(node, tenant)}/32" for tenant in (ACME, BOLT)]
        config.write_text(f"announce = {addresses}\ncontrol_socket = '/run/{node}.sock'\n")
        files = ["--token-file", "/run/token", "--config", str(config), "--state-dir", f"/run/{node}.state"]
        if self.must(node, "join", "--name", node, *files):
            self.start(node)

    def config(self, node: str) -> str:
        return f"/run/{node}/neap.toml" if node in w.MEMBERS else super().config(node)

    def leave(self, node: str) -> None:
        if self.must(node, "leave", "--socket", f"/run/{node}.sock"):
            self.running.pop(node)[0].wait(20)

    def metrics(self, node: str) -> dict[str, float]:
        page = subprocess.check_output([self.new, "metrics", "--socket", f"/run/{node}.sock"], text=True)
        return {name: float(value) for name, _, value in (it.rpartition(" ") for it in page.splitlines() if it[0] != "#")}
