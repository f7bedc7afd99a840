#!/usr/bin/env python3
"""Plays the seeds that are given. Any change to simulated code may reshuffle them, which is no fix."""
import os, subprocess, sys

breaches = []
for seed in sys.argv[1:]:
    run = subprocess.run([os.environ["REPRISE"], "sim", "--seed", seed], capture_output=True, text=True)
    lines = (run.stdout + run.stderr).splitlines()
    print(*lines, sep="\n")
    found = [it.split(" (")[0] for it in lines if it.startswith(f"Seed {seed} breaks")]
    assert found or run.returncode == 0, f"seed {seed} could not be played"
    breaches += found
if breaches:
    print("BUG:", "; ".join(breaches))
sys.exit(1 if breaches else 0)
