"""B4908: a cluster has more sleeping worlds than fit in its memory, and is lost. `restore --all` runs on one of the same size.

The worlds are many and small, or with `large` a few of 14 MB. With `alone` they exchange no messages. The control's new nodes have ten times the memory.
"""
from steps import *

wasm, worlds = small_module("coins.rs"), [f"w{it:02}" for it in range(10 if "large" in WORDS else 40)]
with open(f"{FOLDER}/notes.jsonl", "w") as file:
    file.writelines(json.dumps({"id": it + 1, "text": "x" * 40_000}) + "\n" for it in range(350 if "large" in WORDS else 1))
old = brisk_cluster("--memory-mb", 100, "--sleep-after-ms", 2000)
for n, world in enumerate(worlds):
    need(until(lambda world=world: old.run("publish", wasm, "--world", world)[0] == 0, 30, 1), f"no room for {world}")
    need(until(lambda world=world: old.run("import", "note", f"{FOLDER}/notes.jsonl", "--world", world, "--piecemeal")[0] == 0, 30, 1), "no room for rows")
    if "alone" not in WORDS:
        old.must("messages", "accept", "*", "--world", world); pay(old, world, worlds[0], n)
    old.archived(world); time.sleep(1.5 * ("large" in WORDS))
time.sleep(4); old.lose()
new = brisk_cluster("--memory-mb", 1000 if CONTROL else 100)
new.must("restore", "--all", "--dry-run")
for attempt in range(36 if "--long" in sys.argv else 4):
    code, text = new.run("restore", "--all", *["--jobs", 1] * ("--one" in sys.argv))
    say(f"run {attempt}: exit {code}", *[f"\n    {it}" for it in text.splitlines() if not it.startswith("|")][-4:])
    if not code:
        break
    time.sleep(330 if "--patient" in sys.argv else 10)
serving = [it for it in worlds if new.ask("GET", f"/v1/worlds/{it}/schema")[0] == 200]
verdict(code or serving != worlds, f"after {attempt + 1} runs, {len(serving)} of {len(worlds)} worlds serve")
