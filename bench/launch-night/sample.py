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
from collections.abc import Iterable, Iterator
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
# Each histogram of waits is summed by its `queue`, or else under this name.
HISTOGRAMS = {"reprise_queue_seconds_bucket": "", "reprise_world_call_seconds_bucket": "call", "reprise_log_flush_seconds_bucket": "flush"}
FIRST_PEER_PORT = int(os.environ.get("FIRST_PORT", "7000")) + 500
PEER_SOCKETS = " or ".join(f"( {end} >= :{FIRST_PEER_PORT} and {end} < :{FIRST_PEER_PORT + 500} )" for end in ("sport", "dport"))


class Totals:
    """Adds up counters that come and go, such as those of threads or worlds, and keeps what the ended ones counted."""

    def __init__(self) -> None:
        self.last: dict[str, float] = {}
        self.sums: dict[str, float] = collections.defaultdict(float)

    def update(self, counters: Iterable[tuple[str, str, float]]) -> dict[str, float]:
        """Each counter has an identity, the name under which it is summed, and a value."""
        for identity, name, value in counters:
            last = self.last.get(identity, 0)
            self.sums[name] += value - last if value >= last else value
            self.last[identity] = value
        return {name: round(total, 2) for name, total in self.sums.items()}


def processors() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, idle, disk, irq, softirq, stolen = (int(it) / TICKS_PER_S for it in ticks)
    return {"user": user + nice, "kernel": system, "interrupts": irq + softirq, "idle": idle + disk, "stolen": stolen}


def tasks(folders: Iterable[Path]) -> Iterator[tuple[str, str, float, float]]:
    """Each process or thread, its name without a number, its processor time, and its waits for a core."""
    for folder in folders:
        try:
            name, _, rest = (folder / "stat").read_text().partition("(")[2].rpartition(") ")
            waited_ns = (folder / "schedstat").read_text().split()[1]
        except OSError:
            continue
        fields = rest.split()
        seconds = (int(fields[11]) + int(fields[12])) / TICKS_PER_S
        yield f"{folder} {fields[19]}", re.sub(r"[-/ ]?\d.*", "", name), seconds, int(waited_ns) / 1e9


def node_process() -> list[Path]:
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if process.joinpath("cmdline").read_bytes().split(b"\0")[1:2] == [b"node"]:
                return [process]
        except OSError:
            continue
    return []


class Tasks:
    """The time of this machine's processes, and of its node's threads."""

    def __init__(self) -> None:
        self.processes, self.node, self.threads, self.unscheduled = Totals(), Totals(), Totals(), Totals()

    def sample(self) -> dict[str, dict[str, float]]:
        node = node_process()
        threads = list(tasks(folder for it in node for folder in it.glob("task/*")))
        by_name = self.threads.update(it[:3] for it in threads)
        # A process also counts what its threads did after their last sample, or before their first.
        whole = sum(self.node.update(it[:3] for it in tasks(node)).values())
        found = {
            "processes": self.processes.update(it[:3] for it in tasks(Path("/proc").glob("[0-9]*"))),
            "threads": by_name | {"unseen": round(whole - sum(by_name.values()), 2)},
            "waiting_for_a_core": self.unscheduled.update((it[0], it[1], it[3]) for it in threads),
        }
        return {kind: {name: seconds for name, seconds in each.items() if seconds >= 0.2} for kind, each in found.items()}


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


def scrape(url: str, kit: str) -> list[str]:
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {Path(kit, 'token').read_text().strip()}"})
    tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=Path(kit, "tls/authority.pem")))
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({}), tls).open(request, timeout=GAP_S) as answer:
            return answer.read().decode().splitlines()
    except OSError:
        return []


def metrics_in(page: list[str]) -> dict[str, float]:
    sums: dict[str, float] = collections.defaultdict(float)
    for line in page:
        if line.startswith(METRICS):
            sums[re.split("[{ ]", line)[0].removeprefix("reprise_")] += float(line.rpartition(" ")[2])
    return sums


def buckets_in(page: list[str]) -> Iterator[tuple[str, str, float]]:
    """Each is summed under its queue and its upper bound."""
    for line in page:
        if (name := line.partition("{")[0]) in HISTOGRAMS:
            series, _, count = line.rpartition(" ")
            labels = dict(re.findall(r'(\w+)="([^"]*)"', series))
            yield series, f"{labels.get('queue', HISTOGRAMS[name])} {labels['le']}", float(count)


def main(file: str, other: str, *metrics: str) -> None:
    host, port = other.rsplit(":", 1)
    running, waits = Tasks(), Totals()
    with open(file, "a", buffering=1) as out:
        while True:
            for number in range(SAMPLES_PER_SCRAPE):
                page = scrape(*metrics) if metrics and number == 0 else []
                sample = {
                    "time": round(time.time(), 2),
                    "processors": processors(),
                    **running.sample(),
                    "network": network(),
                    "round_trip_ms": round_trip_ms(host, int(port)),
                    "metrics": metrics_in(page),
                    "waits": waits.update(buckets_in(page)) if page else {},
                }
                print(json.dumps(sample, separators=(",", ":")), file=out)
                time.sleep(GAP_S - time.time() % GAP_S)


if __name__ == "__main__":
    main(*sys.argv[1:])
