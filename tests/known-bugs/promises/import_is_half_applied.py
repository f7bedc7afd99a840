#!/usr/bin/env python3
"""N23. A file of some megabytes is imported, and the command and two nodes die meanwhile."""
from nodes import *

ROWS = 400_000
a, b, c = nodes = cluster()
must(nodes, "publish", module(), "--world", "bank")
with open(f"{FOLDER}/accounts.jsonl", "w") as file:
    file.writelines(json.dumps({"id": it, "balance": 1}) + "\n" for it in range(ROWS))


def count():
    status, reply = a.ask("POST", "/v1/worlds/bank/sql", "SELECT COUNT(*) AS n FROM account")
    return reply["rows"][0]["n"] if status == 200 else None


importer = subprocess.Popen([REPRISE, "import", "account", file.name, "--world", "bank"], env={**os.environ, "REPRISE_URL": a.url, "REPRISE_TOKEN": TOKEN})
has_begun = until(count, 60, pause=0)
b.kill(), c.kill(), importer.kill()
assert has_begun
b.start(), c.start()
assert until(count, 60)
verdict(count() != ROWS, f"the world has {count()} of the file's {ROWS} rows")
