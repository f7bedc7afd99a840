#!/usr/bin/env python3
"""Prints where a launch night's time went, as tables in Markdown.

Usage: table.py FOLDER

FOLDER has each generator's `generator-N.times`, and what sample.py wrote on each machine,
as `node-N.samples` or `generator-N.samples`.
"""

import collections
import itertools
import json
import math
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Sample = dict[str, Any]
Window = tuple[float, float]

# Each phase that has an end of its own, with the milestones at which it begins and ends.
PHASES = [
    ("Making the worlds", "building", "built"),
    ("Entering", "entering", "entered"),
    ("The rollout", "rollout", "rolled_out"),
    ("Checking", "end", "checked"),
]
# The parts of the night that end by the clock.
PERIODS = [
    ("Calm", "calm", "lull"),
    ("A quarter of the pace", "lull", "rollout"),
    ("A zone is lost", "zone_lost", "zone_returns"),
    ("It has returned", "zone_returns", "end"),
]
SHOWN = 4


def percentile(values: Iterable[float], percent: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(len(ordered) * percent / 100) - 1] if ordered else math.nan


def table(heading: list[str], rows: Iterable[list[str]]) -> None:
    for row in [heading, ["---"] * len(heading), *rows]:
        print(f"| {' | '.join(row)} |")
    print()


def read_times(file: Path) -> dict[str, float]:
    return {name: float(time) for name, time in map(str.split, file.read_text().splitlines())}


def use_in(samples: list[Sample], window: Window) -> dict[str, float] | None:
    """What one machine used in a second. It is None if the machine was down for most of the window."""
    within = [it for it in samples if window[0] <= it["time"] <= window[1]]
    if len(within) < 2 or (seconds := within[-1]["time"] - within[0]["time"]) < (window[1] - window[0]) / 2:
        return None
    use = {
        f"{kind} {name}": max(0, total - within[0][kind].get(name, 0)) / seconds
        for kind in ("processors", "processes", "threads", "waiting_for_a_core", "network")
        for name, total in within[-1][kind].items()
    }
    use["round_trip_ms"] = percentile((it["round_trip_ms"] for it in within), 50)
    scrapes = [it["metrics"] for it in within if "log_flush_seconds_sum" in it["metrics"]]
    if scrapes:
        use["players"] = percentile((it.get("world_players", 0) for it in scrapes), 50)
        use["write_spacing_ms"] = 1000 * percentile((it.get("write_spacing_seconds", 0) for it in scrapes), 50)
        times = [it["time"] for it in within if "log_flush_seconds_sum" in it["metrics"]]
        for unit in ("packets", "bytes") if len(times) > 1 else ():
            sent = scrapes[-1][f"sent_{unit}_total"] - scrapes[0][f"sent_{unit}_total"]
            use[f"network {unit}_to_players"] = max(0, sent) / (times[-1] - times[0])
        flushing, flushes = (scrapes[-1][it] - scrapes[0][it] for it in ("log_flush_seconds_sum", "log_flush_seconds_count"))
        if flushes > 0:
            use["flush_ms"] = 1000 * flushing / flushes
    return use


def show_phases(generators: dict[str, dict[str, float]]) -> dict[str, Window]:
    """Returns each phase's window, up to when 90% of the generators had finished it."""
    rows, windows = [], {}
    for phase, first, last in PHASES:
        began = min((it[first] for it in generators.values() if first in it), default=None)
        if began is None:
            continue
        took = {name: times.get(last, math.inf) - began for name, times in generators.items()}
        half, most, all_of_them = (percentile(took.values(), it) for it in (50, 90, 100))
        slowest = ", ".join(sorted(took, key=took.__getitem__, reverse=True)[:SHOWN])
        rows.append([phase, *(f"{it:.0f}" for it in (half, most, all_of_them, all_of_them - most)), slowest])
        if math.isfinite(most):
            windows[phase] = (began, began + most)
    table(["Seconds until generators had finished", "Half", "90%", "The last", "The tail", "The last ones"], rows)
    return windows


def show_use(title: str, machines: dict[str, list[Sample]], windows: dict[str, Window]) -> None:
    """Each cell is the median machine's figure, and then the highest."""
    uses = [[use for it in machines.values() if (use := use_in(it, window))] for window in windows.values()]
    rows = []
    for key in sorted({key for each in uses for use in each for key in use}):
        figures = [[it[key] for it in each if key in it] or [0.0] for each in uses]
        if max(map(max, figures)) >= 0.1:
            digits = 0 if key.startswith(("network", "players", "round_trip")) else 2
            rows.append([key, *(f"{percentile(it, 50):,.{digits}f}; {max(it):,.{digits}f}" for it in figures)])
    table([title, *windows], rows)


def wait_ms(buckets: dict[float, float], percent: float) -> float:
    """Waits are taken to be spread evenly within a bucket. One beyond the last bound counts as that bound."""
    wanted, lower, below = buckets[math.inf] * percent / 100, 0.0, 0.0
    for bound, count in sorted(buckets.items())[:-1]:
        if count >= wanted:
            return 1000 * (lower + (bound - lower) * (wanted - below) / (count - below))
        lower, below = bound, count
    return 1000 * lower


def show_waits(nodes: dict[str, list[Sample]], windows: dict[str, Window]) -> None:
    """Of all nodes together. `call` is from a call's admission to its answer, and so holds the others."""
    cells: dict[str, dict[str, str]] = collections.defaultdict(dict)
    for period, (start, end) in windows.items():
        queues: dict[str, dict[float, float]] = collections.defaultdict(lambda: collections.defaultdict(float))
        for samples in nodes.values():
            within = [it["waits"] for it in samples if it["waits"] and start <= it["time"] <= end]
            for before, after in itertools.pairwise(within):
                # A machine that has rebooted counts from nothing.
                has_rebooted = any(after.get(key, 0) < count for key, count in before.items())
                for key, count in after.items():
                    queue, bound = key.split()
                    queues[queue][float(bound)] += count - (0 if has_rebooted else before.get(key, 0))
        for queue, buckets in queues.items():
            if buckets[math.inf]:
                cells[queue][period] = f"{wait_ms(buckets, 50):.1f}; {wait_ms(buckets, 99):.0f}"
    rows = ([queue, *(each.get(it, "") for it in windows)] for queue, each in sorted(cells.items()))
    table(["Waits in ms: typical; slowest 1%", *windows], rows)


def main(folder: Path) -> None:
    generators = {it.stem.removeprefix("generator-"): read_times(it) for it in folder.glob("*.times")}
    windows = show_phases(generators)
    timetable = max(generators.values(), key=len)
    windows |= {name: (timetable[first], timetable[last]) for name, first, last in PERIODS if first in timetable}
    windows = dict(sorted(windows.items(), key=lambda it: it[1]))
    windows.pop("Checking", None)
    for kind, title in [("node", "A node"), ("generator", "A generator")]:
        files = folder.glob(f"{kind}-*.samples")
        machines = {it.stem: [json.loads(line) for line in it.read_text().splitlines()] for it in files}
        show_use(f"{title}, in a second: median; most", machines, windows)
        if kind == "node":
            show_waits(machines, windows)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
