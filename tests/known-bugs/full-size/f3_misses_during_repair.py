#!/usr/bin/env python3
"""F3: `fleet`, at its full size, misses no call until a node is lost, and then misses some.

It needs 32 cores that are otherwise idle. Any arguments are passed to the benchmark.
"""
import sys

from benchmark import run

figures = run("fleet", "--seconds", "15")
if figures["misses"]:
    sys.exit(f"the machine is too small or too busy: {figures['misses']} calls were missed before the loss")
if figures["repair_misses"]:
    print(f"BUG: no call was missed before the loss, and {figures['repair_misses']} after it")
    sys.exit(1)
print("no call was missed")
