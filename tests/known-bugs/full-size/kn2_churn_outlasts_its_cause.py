#!/usr/bin/env python3
"""KN-2: a network is too narrow for six seconds, and clients go on moving long after that.

It needs root, and narrows the loopback of a network namespace of its own.
"""
import os
import subprocess
import sys
import time
from pathlib import Path

from benchmark import command_for

if not os.environ.get("HAS_OWN_NETWORK"):
    os.environ["HAS_OWN_NETWORK"] = "1"
    apart = ["unshare", "--net", "--pid", "--mount-proc", "--fork", "--kill-child"]
    os.execvp("unshare", [*apart, sys.executable, *sys.argv])


def counts():
    """The bits that have been sent, and the connections that have been opened."""
    sent = Path("/proc/net/dev").read_text().split("lo:")[1].split()[0]
    opened = Path("/proc/net/snmp").read_text().split("Tcp:")[2].split()[4]
    return int(sent) * 8, int(opened)


def per_second(seconds):
    before = counts()
    time.sleep(seconds)
    return [(now - then) // seconds for now, then in zip(counts(), before)]


def narrow(percent):
    queue = f"tbf rate {calm_bits * percent // 100} burst 128k limit {calm_bits // 40}"
    subprocess.run(f"tc qdisc replace dev lo root {queue}".split(), check=True)


subprocess.run("ip link set lo up mtu 1500".split(), check=True)
night = "launch-night --worlds 100 --players 1200 --rate 1 --seconds 200 --tls --seed 1"
bench = subprocess.Popen(
    command_for(*night.split()), cwd=os.environ["PROJECT"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
)
if not any("The night begins" in line for line in bench.stdout):
    sys.exit("the players did not get in")
time.sleep(3)
calm_bits, calm_opens = per_second(4)
narrow(30)
time.sleep(6)
narrow(135)
time.sleep(10)
opens = per_second(20)[1]

shows = opens > 3 * calm_opens
print(f"{'BUG' if shows else 'ok'}: 10 to 30 s later, {opens} connections a second, and {calm_opens} when calm")
sys.exit(shows)
