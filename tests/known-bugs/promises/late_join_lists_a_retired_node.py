#!/usr/bin/env python3
"""K27. The network holds up d's first request to join, so d asks again. The first arrives after d has been retired."""
import http.server, threading
from nodes import *

a, b, c = nodes = cluster()
held = []


class Network(http.server.BaseHTTPRequestHandler):
    def relay(self):
        request = self.command, self.path, self.rfile.read(int(self.headers["Content-Length"] or 0))
        if self.command == "PUT" and not held:
            return held.append(request)
        status, answer = a.ask(*request, seconds=30)
        self.send_response(status or 503), self.end_headers(), self.wfile.write(json.dumps(answer).encode())

    do_GET = do_PUT = relay


network = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Network)
threading.Thread(target=network.serve_forever, daemon=True).start()
d = Node("d", [])
d.start(sponsor=f"http://127.0.0.1:{network.server_port}")
assert until(d.is_ready, 60) and held, d.log()
ids = lambda: [it["id"] for it in json.loads(must([a], "--json", "node", "list"))["nodes"] if it["name"] == "d"]
before = ids()
must(nodes, "node", "drain", "d"), must(nodes, "node", "retire", "d")
assert until(lambda: not ids(), 60)
d.kill()

print("the late request gets status", a.ask(*held[0], seconds=30)[0])
verdict(until(ids, 5), f"d was {before} and was retired. With no such machine running, it is listed as {ids()}")
