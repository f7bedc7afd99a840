#!/usr/bin/env python3
"""KN-33: a world of heavy calls fits under its nodes' cap, and yet a node takes more than its `--memory-mb`.

Any arguments are passed to the benchmark.
"""
import os
import sys

from benchmark import run

GIGABYTES, MEMORY_MB = 1, 1650

os.environ["REPRISE_MEMORY_MB"] = str(MEMORY_MB)
figures = run("heavy-calls", "--gb", str(GIGABYTES), "--players", "300", "--seconds", "30")
peak_mb = round(figures["memory_over_rows"] * GIGABYTES * 1e9 / 2**20)
is_over = peak_mb > MEMORY_MB
print(f"{'BUG: ' if is_over else ''}a node that was given {MEMORY_MB} MB took at least {peak_mb}")
sys.exit(int(is_over))
