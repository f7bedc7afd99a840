#!/usr/bin/env python3
"""N95: `rush` refuses honest calls once its stall of 2 s is over.

It needs 32 cores that are otherwise idle. On a busy machine, older releases refuse them too.
"""
import sys

from benchmark import run

figures = run("rush")
if figures["refused"]:
    print(f"BUG: {figures['refused']} calls were refused, {figures['trial_4_refused']} of them after the stall")
    sys.exit(1)
print("no call was refused")
