"""Runs a scenario of the benchmark against $REPRISE. The benchmark is built first, unless it is beside that binary."""
import json
import os
import subprocess
import sys
from pathlib import Path


def program():
    bench = Path(os.environ["REPRISE"]).with_name("reprise-bench")
    return [bench] if bench.exists() else ["cargo", "run", "--locked", "--release", "--bin", "reprise-bench", "--"]


def command_for(*arguments):
    """The script's own arguments are passed on."""
    return [*program(), *arguments, "--json", "--binary", os.environ["REPRISE"], *sys.argv[1:]]


def run(*arguments):
    """Returns its figures."""
    result = subprocess.run(command_for(*arguments), cwd=os.environ["PROJECT"], stdout=subprocess.PIPE, text=True)
    print(result.stdout)
    result.check_returncode()
    return json.loads(result.stdout.splitlines()[-1])
