#!/usr/bin/env python3
"""B3304. Each node's URL leads through nginx, which appends to X-Forwarded-For. Six strangers, each within its limit, post unsigned
webhooks to a node with no copy, and the owner calls through it. With `control`, the nodes' URLs bypass nginx. It needs `nginx`."""
import collections
from scene import *

nodes = [Node(it, ["--trusted-networks", "127.0.0.9/32", "--trusted-proxies", "127.0.0.9/32"]) for it in "abcd"]
servers = ""
for node in nodes:
    node.front, held = free_port()
    held.close()
    node.flags += ["--listen", f"127.0.0.1:{node.port}"]
    servers += f"""server {{ listen 127.0.0.1:{node.front}; location / {{ proxy_pass {node.url}; proxy_bind 127.0.0.9; proxy_http_version 1.1;
        proxy_set_header Host $http_host; proxy_set_header X-Forwarded-For $proxy_add_x_forwarded_for; }} }}"""
    if "control" not in sys.argv:
        node.url = f"http://127.0.0.1:{node.front}"
scratch = "".join(f"{it}_temp_path {FOLDER}/{it};" for it in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"])
with open(f"{FOLDER}/nginx.conf", "w") as file:
    file.write(f"daemon off; master_process off; pid {FOLDER}/pid; error_log stderr crit; events {{}} http {{ access_log off; {scratch} {servers} }}")
atexit.register(subprocess.Popen(["nginx", "-e", "stderr", "-c", f"{FOLDER}/nginx.conf"]).kill)
for node in nodes[:3]:
    node.start()
time.sleep(2)
must(nodes[:1], "cluster", "init")
nodes[3].flags.append("--reader")
nodes[3].start()
assert until(lambda: all(it.is_ready() for it in nodes), 60, 0.3)
must(nodes[:3], "publish", GAME, "--world", "game")
time.sleep(2)
counts, end = collections.defaultdict(collections.Counter), time.monotonic() + 20


def post(source, path, headers, pause):
    while time.monotonic() < end:
        link = http.client.HTTPConnection("127.0.0.1", nodes[3].front, 10, (source, 0))
        link.request("POST", f"/v1/worlds/game/{path}", "{}", headers)
        counts[path][link.getresponse().status] += 1
        link.close()
        time.sleep(pause)


for it in range(6):
    wire.spawn(post, f"127.0.1.{it + 1}", "webhooks/go", {}, 0.022)
post("127.0.0.3", "call/go", {"Authorization": f"Bearer {TOKEN}"}, 0.1)
verdict(counts["call/go"][429], f"the owner's calls got {dict(counts['call/go'])}, and the strangers {dict(counts['webhooks/go'])}")
