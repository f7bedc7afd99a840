#!/usr/bin/env python3
"""F3: `fleet`, at its full size, misses no call until a node is lost, and then misses some.

It needs 32 cores that are otherwise idle. Any arguments are passed to the benchmark.
"""
import json
import os
import subprocess
import sys
from pathlib import Path

project, binary = Path(os.environ["PROJECT"]), os.environ["REPRISE"]
bench = Path(binary).with_name("reprise-bench")
command = [bench] if bench.exists() else ["cargo", "run", "--locked", "--release", "--bin", "reprise-bench", "--"]
arguments = ["fleet", "--seconds", "15", "--json", "--binary", binary, *sys.argv[1:]]
run = subprocess.run([*command, *arguments], cwd=project, stdout=subprocess.PIPE, text=True)
print(run.stdout)
run.check_returncode()

figures = json.loads(run.stdout.splitlines()[-1])
if figures["misses"]:
    sys.exit(f"the machine is too small or too busy: {figures['misses']} calls were missed before the loss")
if figures["repair_misses"]:
    print(f"BUG: no call was missed before the loss, and {figures['repair_misses']} after it")
    sys.exit(1)
print("no call was missed")
