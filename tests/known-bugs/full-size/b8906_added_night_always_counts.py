"""`launch-night --add` is given a generator's file, which says nothing of stolen time, and reports that the night counts."""
import json
import os
import subprocess
import sys
import tempfile

from benchmark import program

tally = {"sums": {"generators": 1.0}, "peaks": {}, "waits": {}, "troubles": {}, "findings": {"count": 0, "examples": []}}
with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
    json.dump({"title": "a night", "seed": 1, "number": 0, "of": 1, "tally": tally}, file)
    file.flush()
    text = subprocess.check_output([*program(), "launch-night", "--json", "--add", file.name], cwd=os.environ["PROJECT"], text=True)
report = json.loads(text.splitlines()[-1])
shows = report.get("counts") is True
print(f"{'BUG' if shows else 'ok'}: stolen_percent is {report.get('stolen_percent')}, and counts is {report.get('counts')}")
sys.exit(int(shows))
