"""Plays one run and judges it. scripts/check-promises starts this in namespaces of its own."""

import argparse
import os
import sys
import traceback

from .fleet import Fleet
from .host import shell
from .play import play
from .report import report
from .together import play as together

parser = argparse.ArgumentParser(prog="check-promises")
for name in ["old", "new", "witness", "results"]:
    parser.add_argument(name)
parser.add_argument("seed", type=int)
parser.add_argument("--control", action="store_true")
timetable = parser.add_mutually_exclusive_group()
timetable.add_argument("--sealed", action="store_true")
timetable.add_argument("--together", action="store_true")
arguments = parser.parse_args()
if os.getpid() != 1:
    parser.error("run scripts/check-promises, which keeps this off the host's network")
try:
    os.makedirs(arguments.results)
    os.chdir(arguments.results)
    print(f"The record goes to {arguments.results}.", flush=True)
    shell("mount -t tmpfs none /run")
    setting = arguments.old, arguments.new, arguments.control
    if arguments.together:
        together.play(together.Fleet(*setting), arguments.witness, arguments.seed)
    else:
        play(Fleet(*setting, arguments.sealed), arguments.witness, arguments.seed)
    sys.exit(report())
except Exception:  # noqa: BLE001 (Python's own status for these is 1, which here means a broken promise.)
    traceback.print_exc()
    sys.exit(2)
