"""What the scripts beside this file share. They use the rig and the module of core-2, and need root."""
import json
import os
import sys
import time
import uuid

HERE = os.path.dirname(os.path.abspath(__file__))
sys.dont_write_bytecode = True
sys.path.insert(0, f"{HERE}/../core-2")
os.environ.setdefault("PROJECT", f"{HERE}/../../..")
import rig  # noqa: E402


def uuid7():
    random = int.from_bytes(os.urandom(7), "big")
    return str(uuid.UUID(int=int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62 | random))


def issue(node, name):
    code, answer = node.ask("POST", f"/v1/tokens/{name}", {"worlds": ["*"], "write": True}, 20)
    rig.need(code == 200, f"no token: {answer}")
    return answer["token"]


def revoke(node, name):
    rig.need(node.ask("DELETE", f"/v1/tokens/{name}", seconds=40)[0] == 200, "not revoked")


def call_as(token, node, reducer, key, **arguments):
    owner, node.rig.token = node.rig.token, token
    try:
        answer = node.call("bank", reducer, key=key, **arguments)
    finally:
        node.rig.token = owner
    rig.say(reducer, key, json.dumps(arguments), "->", answer)
    return answer[0]


def rows(node, query, world="bank"):
    code, answer = node.sql(query, world)
    rig.need(code == 200, f"no rows: {answer}")
    return answer["rows"]


def gold(node, purse, world="bank"):
    return sum(it["gold"] for it in rows(node, f"SELECT gold FROM purse WHERE id = {purse}", world))


def module_with(cluster, name, more):
    """The rig's module, with more source at its end."""
    cluster.module()
    source, path = f"{cluster.folder}/purse", f"{cluster.folder}/{name}.wasm"
    with open(f"{source}/src/index.ts", "a") as file:
        file.write(more)
    rig.subprocess.run([cluster.program, "build", source, "--out", path], check=True, capture_output=True)
    return path
