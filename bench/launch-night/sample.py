#!/usr/bin/env python3
"""Writes what this machine has used so far, as one line of JSON every two seconds, for table.py.

Usage: sample.py FILE HOST:PORT [METRICS_URL KIT]

HOST:PORT is a node on another machine, to which a round trip is timed. On a node's machine, give its metrics too.
"""

import collections
import json
import os
import re
import socket
import ssl
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

GAP_S = 2
# A node's page of metrics grows with its worlds, so it is read less often.
SAMPLES_PER_SCRAPE = 5
TIMEOUT_S = 1
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
METRICS = (
    "reprise_log_flush_seconds_sum",
    "reprise_log_flush_seconds_count",
    "reprise_world_players",
    "reprise_sent_packets_total",
    "reprise_sent_bytes_total",
    "reprise_write_spacing_seconds",
)
FIRST_PEER_PORT = int(os.environ.get("FIRST_PORT", "7000")) + 500
PEER_SOCKETS = " or ".join(f"( {end} >= :{FIRST_PEER_PORT} and {end} < :{FIRST_PEER_PORT + 500} )" for end in ("sport", "dport"))


def processors() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, idle, disk, irq, softirq, stolen = (int(it) / TICKS_PER_S for it in ticks)
    return {"user": user + nice, "kernel": system, "interrupts": irq + softirq, "idle": idle + disk, "stolen": stolen}


def seconds_by_name(stats: list[Path]) -> dict[str, list[float]]:
    """The processor time of each process or thread, under its name without a number."""
    found: dict[str, list[float]] = collections.defaultdict(list)
    for path in stats:
        try:
            name, _, rest = path.read_text().partition("(")[2].rpartition(") ")
        except OSError:
            continue
        user, system = rest.split()[11:13]
        found[re.sub(r"[-/ ]?\d.*", "", name)].append((int(user) + int(system)) / TICKS_PER_S)
    return found


def node_threads() -> list[Path]:
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if process.joinpath("cmdline").read_bytes().split(b"\0")[1:2] == [b"node"]:
                return list(process.glob("task/*/stat"))
        except OSError:
            continue
    return []


def packets_to_peers() -> int:
    """On the connections that are open now."""
    sockets = subprocess.run(["ss", "-Htin", PEER_SOCKETS], capture_output=True, text=True, check=False).stdout
    return sum(map(int, re.findall(r" segs_out:(\d+)", sockets)))


def network() -> dict[str, int]:
    """Of the interface that has sent the most packets, leaving out loopback."""
    rows = (line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    busiest = max((it for it in rows if it[0] != "lo"), key=lambda it: int(it[10]), default=["0"] * 11)
    names, values = (it.split() for it in Path("/proc/net/snmp").read_text().splitlines() if it.startswith("Tcp:"))
    tcp = {name: int(value) for name, value in zip(names[1:], values[1:])}
    return {
        "bytes_out": int(busiest[9]),
        "packets_in": tcp["InSegs"],
        "packets_out": tcp["OutSegs"],
        "packets_to_peers": packets_to_peers(),
        "resent": tcp["RetransSegs"],
        "accepted": tcp["PassiveOpens"],
    }


def round_trip_ms(host: str, port: int) -> float:
    """A connection that is refused has made the trip too. One that times out counts as its time-out."""
    began = time.monotonic()
    try:
        socket.create_connection((host, port), TIMEOUT_S).close()
    except OSError:
        pass
    return round((time.monotonic() - began) * 1000, 1)


def scrape(url: str, kit: str) -> dict[str, float]:
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {Path(kit, 'token').read_text().strip()}"})
    tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=Path(kit, "tls/authority.pem")))
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({}), tls).open(request, timeout=GAP_S) as answer:
            page = answer.read().decode()
    except OSError:
        return {}
    sums: dict[str, float] = collections.defaultdict(float)
    for line in page.splitlines():
        if line.startswith(METRICS):
            sums[re.split("[{ ]", line)[0].removeprefix("reprise_")] += float(line.rpartition(" ")[2])
    return sums


def totals(seconds: dict[str, list[float]]) -> dict[str, float]:
    return {name: round(sum(each), 2) for name, each in seconds.items() if sum(each) >= 0.2}


def main(file: str, other: str, *metrics: str) -> None:
    host, port = other.rsplit(":", 1)
    with open(file, "a", buffering=1) as out:
        while True:
            for number in range(SAMPLES_PER_SCRAPE):
                sample = {
                    "time": round(time.time(), 2),
                    "processors": processors(),
                    "processes": totals(seconds_by_name(list(Path("/proc").glob("[0-9]*/stat")))),
                    "threads": totals(seconds_by_name(node_threads())),
                    "network": network(),
                    "round_trip_ms": round_trip_ms(host, int(port)),
                    "metrics": scrape(*metrics) if metrics and number == 0 else {},
                }
                print(json.dumps(sample, separators=(",", ":")), file=out)
                time.sleep(GAP_S - time.time() % GAP_S)


if __name__ == "__main__":
    main(*sys.argv[1:])
