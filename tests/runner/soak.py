"""Runs tests on real nodes many times on busy cores, to find those that fail by chance."""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

from changed_tests import changed_tests

CORES = len(os.sched_getaffinity(0))
# These build in a folder whose name is fixed, so two runs of one cannot overlap.
ONE_AT_A_TIME = re.compile(r"tutorial")
FAILURE = re.compile(r"^ +(?:FAIL|SIG\w+|TIMEOUT|ABORT).*? (\S+)$", re.MULTILINE)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="./x soak", description=__doc__)
    add = parser.add_argument
    add("words", nargs="*", metavar="WORD", help="choose the tests whose names have one of these")
    add("--base", default="main", help="without words, choose those that are new or changed since this (main)")
    add("--all", action="store_true", help="choose every test on real nodes")
    add("--list", action="store_true", help="only name the tests")
    add("--count", type=int, default=100, help="the least number of runs of each test (100)")
    add("--jobs", type=int, default=os.environ.get("NEXTEST_TEST_THREADS", CORES), help="tests at once (one a core)")
    idle_cores = max(0, round(CORES - os.getloadavg()[0]))
    add("--load", type=int, default=idle_cores, help="busy loops to run beside them (one for each idle core)")
    return parser.parse_args()


def nextest_list(*arguments: str) -> str:
    command = ["cargo", "nextest", "list", "--message-format=json", *arguments]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def build(folder: Path) -> list[str]:
    """Builds the tests, and returns the arguments with which nextest runs them without asking Cargo again."""
    binaries, metadata = folder / "binaries.json", folder / "metadata.json"
    binaries.write_text(nextest_list("--locked", "--workspace", "--test=cluster", "--list-type=binaries-only"))
    metadata.write_bytes(subprocess.check_output(["cargo", "metadata", "--format-version=1", "--no-deps"]))
    return [f"--binaries-metadata={binaries}", f"--cargo-metadata={metadata}", "--profile=soak"]


def filterset(options: argparse.Namespace) -> str:
    if options.all:
        return "all()"
    patterns = [re.escape(word) for word in options.words] or changed_tests(options.base)
    return " | ".join(["none()", *(f"test(/{pattern}/)" for pattern in patterns)])


def chosen_tests(arguments: list[str]) -> list[str]:
    suites = json.loads(nextest_list(*arguments))["rust-suites"].values()
    tests = (test for suite in suites for test in suite["testcases"].items())
    return [name for name, test in tests if test["filter-match"]["status"] == "matches"]


def start(stack: ExitStack, command: list[str], log: Path) -> subprocess.Popen[bytes]:
    """Starts a process that is ended when the stack closes."""
    process = stack.enter_context(subprocess.Popen(command, stdout=log.open("w"), stderr=subprocess.STDOUT))
    stack.callback(process.terminate)
    return process


def soak(tests: list[str], arguments: list[str], options: argparse.Namespace, folder: Path) -> bool:
    # Nextest ends each round before it begins the next, so a few tests need several of it to fill the jobs.
    can_overlap = not any(map(ONE_AT_A_TIME.search, tests))
    lanes = max(1, min(options.count, options.jobs // len(tests))) if can_overlap else 1
    rounds = -(-options.count // lanes)
    print(f"{len(tests)} tests, {rounds * lanes} runs of each, {options.jobs} at once, beside {options.load} busy loops")

    command = ["cargo", "nextest", "run", *arguments, f"--stress-count={rounds}", "--color=never"]
    command.append(f"--test-threads={options.jobs // lanes}")
    logs = [folder / f"{lane}.log" for lane in range(lanes)]
    with ExitStack() as stack:
        for _ in range(options.load):
            start(stack, ["sh", "-c", "while kill -0 $PPID; do :; done"], Path(os.devnull))
        statuses = [process.wait() for process in [start(stack, command, log) for log in logs]]

    printed = "".join(log.read_text() for log, status in zip(logs, statuses) if status != 0)
    print(printed, end="")
    for name, count in Counter(FAILURE.findall(printed)).most_common():
        print(f"Failed {count} of {rounds * lanes} runs: {name}")
    return not any(statuses)


def main() -> None:
    options = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    sys.stdout.reconfigure(line_buffering=True)
    with tempfile.TemporaryDirectory(prefix="reprise-soak-") as folder:
        arguments = [*build(Path(folder)), f"--filterset={filterset(options)}"]
        tests = chosen_tests(arguments)
        if not tests:
            if options.words:
                sys.exit("No test on real nodes has such a name.")
            print(f"No test on real nodes is new or changed since {options.base}.")
        elif options.list:
            print("\n".join(tests))
        elif soak(tests, arguments, options, Path(folder)):
            print("Every run passed.")
        else:
            sys.exit("Some runs failed.")


if __name__ == "__main__":
    try:
        main()
    except subprocess.CalledProcessError as error:
        sys.exit(error.stderr or f"`{' '.join(error.cmd[:3])}` failed.")
