"""The nodes of `core-1/rig.py`, and modules in Rust that are built from text. $MODULES may name a folder that keeps the builds."""
import fcntl, hashlib, json, os, shutil, subprocess, sys, time, uuid

HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.append(f"{HERE}/../core-1")
from rig import *

PROJECT = os.path.abspath(os.environ.get("PROJECT", f"{HERE}/../../.."))
PRELUDE = "#![allow(unused)]\nuse reprise_module::prelude::*;\n"


def write(path, text):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "w") as file:
        file.write(text)


def build(rig, text, project=PROJECT):
    """`project` is the checkout whose SDK the module uses."""
    home, name = os.environ.get("MODULES", rig.folder), lambda it: hashlib.sha256(it.encode()).hexdigest()[:12]
    source, path = f"{home}/game-{name(project)}", f"{home}/{name(project + text)}.wasm"
    os.makedirs(source, exist_ok=True)
    with open(f"{source}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not os.path.exists(path):
            if not os.path.exists(f"{source}/Cargo.toml"):
                shutil.copy(f"{project}/Cargo.lock", source)
                write(f"{source}/Cargo.toml", '[package]\nname = "game"\nedition = "2024"\n[dependencies]\n'
                      f'reprise-module = {{ path = "{project}/sdk/module" }}\n[workspace]\n')
            write(f"{source}/src/lib.rs", PRELUDE + text)
            subprocess.run([rig.program, "build", source, "--out", path], check=True, stdout=subprocess.DEVNULL)
    return path


def found(rig, *flags, **more):
    rig.module = lambda: None
    return rig.found("abc", ["--gateways", "1", *flags], **more)


def ask(rig, *words, **more):
    """Asks the nodes in turn until one gives a final answer."""
    for attempt in range(300):
        nodes = rig.running()
        status, reply = nodes[attempt % len(nodes)].ask(*words, **more)
        if status not in (0, 307, 429, 503, 504):
            break
        time.sleep(0.1)
    return status, reply


def attempt(rig, reducer, world="w", **arguments):
    return ask(rig, "POST", f"/v1/worlds/{world}/call/{reducer}", arguments, key=str(uuid.uuid4()), seconds=10)


def call(rig, reducer, world="w", **arguments):
    status, reply = attempt(rig, reducer, world, **arguments)
    need(status == 200, f"{reducer}: {status} {reply}")
    return reply["value"]


def rows(rig, sql, world="w"):
    status, reply = ask(rig, "POST", f"/v1/worlds/{world}/sql", sql, seconds=10)
    need(status == 200, f"{sql}: {status} {reply}")
    return reply["rows"]


def failed_timers(rig, world="w"):
    return ask(rig, "GET", f"/v1/worlds/{world}/failed-timers")[1]["timers"]


def printed_json(text):
    return [json.loads(it) for it in text.splitlines() if it.startswith("{")]
