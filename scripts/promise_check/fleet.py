"""What an operator does: writes the inventory, starts and signals daemons, and runs commands."""

import json
import shutil
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from .host import NICENESS, within
from .workload import ACME, ACME_WEIGHT, BOLT, CLASSES, NEW_NETWORK, NODES, OWN, TUNNELS, XDP, first_port, underlay


class Daemons:
    def __init__(self, old: str, new: str, control: bool, nodes: list[str]) -> None:
        self.old, self.new, self.control = old, new, control
        self.keys = {node: subprocess.check_output([old, "keygen", f"/run/{node}.key"], text=True) for node in nodes}
        subprocess.check_output([new, "keygen", "--signing", "/run/admin.key"])
        self.running: dict[str, tuple[subprocess.Popen[bytes], float]] = {}
        self.mishaps: list[str] = []
        self.starved = 0.0

    def config(self, node: str) -> str:
        return f"configs/{node}.toml"

    def start(self, node: str, old: bool = False) -> None:
        Path(f"/run/{node}.state").mkdir(exist_ok=True)
        command = [self.old if old else self.new, "run", "--config", self.config(node)]
        with open(f"{node}.log", "a") as log:
            daemon = subprocess.Popen([*within(node), "nice", "-n", str(NICENESS), *command], stdout=log, stderr=log)
        self.running[node] = daemon, time.time()

    def signal(self, node: str, number: int) -> None:
        self.running[node][0].send_signal(number)

    def end(self, node: str, crash: bool) -> None:
        daemon, since = self.running.pop(node)
        if daemon.poll() is not None:
            self.mishaps.append(f"{node} ended by itself with {daemon.returncode}")
            return
        waits = [int(file.read_text().split()[1]) for file in Path(f"/proc/{daemon.pid}/task").glob("*/schedstat")]
        self.starved = max(self.starved, max(waits, default=0) / 1e9 / (time.time() - since))
        daemon.send_signal(signal.SIGKILL if crash else signal.SIGTERM)
        if daemon.wait(20) and not crash:
            self.mishaps.append(f"{node} stopped with {daemon.returncode}")

    def wipe(self, node: str) -> None:
        shutil.rmtree(f"/run/{node}.state")

    def ask(self, node: str, *words: str) -> Any:
        command = [self.new, *words, "--json", "--socket", f"/run/{node}.sock"]
        answer = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
        if not answer.stdout:
            self.mishaps.append(f"{node} failed `{words[0]}`: {answer.stderr.strip()}")
        return json.loads(answer.stdout or "{}")

    def apply(self, node: str, *options: str) -> Any:
        return self.ask(node, "apply", "configs/fleet.policy", "--wait", "4", *options)


class Fleet(Daemons):
    def __init__(self, old: str, new: str, control: bool, seals: bool) -> None:
        super().__init__(old, new, control, NODES)
        self.seals, self.is_sealed = seals, False

    def write(self, upgraded: bool = True, policy: bool = True, network: bool = False, revoked: bool = False) -> None:
        features = upgraded and not self.control
        lines = [f"networks = {[f'{network}.0/24' for network in (OWN, ACME, BOLT)]}"]
        if policy:
            lines += ["policy.key = '/run/admin.key'"]
        if self.is_sealed:
            lines += ["policy.format = 2", "policy.sealed = true"]
        lines += [f"[[site]]\nname = '{site}'" for site in "abcdef"]
        for node in NODES:
            lines += [
                f"[[node]]\nname = '{node}'\nsite = '{node[0]}'\nendpoint = '{underlay(node)}'",
                f"public_key = '{self.keys[node].strip()}'\nconfig.private_key_file = '/run/{node}.key'",
                f"config.control_socket = '/run/{node}.sock'\nconfig.state_dir = '/run/{node}.state'",
                f"config.change_log = {json.dumps(str(Path.cwd() / f'{node}.changes'))}",
            ]
            if features and node in XDP:
                lines += [f"config.xdp = '{XDP[node]}'"]
            if features and network and node == "b4":
                lines += [f"config.announce = ['{NEW_NETWORK}.0/24']"]
            if features and revoked and node == "e1":
                lines += ["revoked = true"]
        lines += [f"[[tunnel]]\na = '{tunnel.a}'\nb = '{tunnel.b}'" for tunnel in TUNNELS]
        if features:
            for name in CLASSES:
                lines += [
                    f"[[class]]\nname = '{name}'\npriority = 'high'\nprotect = {json.dumps('protected' in name)}",
                    f"match = [{{ protocol = 'udp', ports = ['{first_port(name)}-{first_port(name) + 999}'] }}]",
                ]
            lines += [f"[[tenant]]\nname = 'acme'\nprefixes = ['{ACME}.0/24']\nweight = {ACME_WEIGHT}"]
            lines += [f"[[tenant]]\nname = 'bolt'\nprefixes = ['{BOLT}.0/24']"]
        Path("fleet.toml").write_text("\n".join(lines))
        subprocess.check_output([self.new if upgraded else self.old, "fleet", "fleet.toml", "--out", "configs"])

    def seal(self, node: str) -> None:
        """Turns sealing from end to end on, by the manual's steps."""
        self.is_sealed = True
        self.write()
        if error := self.ask(node, "apply", "configs/fleet.policy").get("error"):
            self.mishaps.append(f"the policy that seals failed: {error}")
        for each in NODES:
            self.ask(each, "reload")
            metrics = subprocess.check_output([self.new, "metrics", "--socket", f"/run/{each}.sock"], text=True)
            if "neap_end_to_end 1" not in metrics.splitlines():
                self.mishaps.append(f"{each} does not seal")
