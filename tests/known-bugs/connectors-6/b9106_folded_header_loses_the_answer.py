"""A service's 200 with a header that is folded over two lines counts as a broken connection.

With --control the header is on one line.
"""
import http.server, threading
from scene import *

MODULE = """import { http, onResponse, reducer, t, table } from "@reprise/module";
export const outcomes = table("outcome", { columns: { id: t.u32, tag: t.string }, key: "id" });
export const charged = onResponse(t.u32, (_tx, id, outcome) => { outcomes.insert({ id, tag: outcome.tag }); });
export const charge = reducer({ run() { http({ url: "URL/pay", body: "{}", retryForSeconds: 5 }, charged, 1); } });"""
attempts = []


class Shop(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        attempts.append(self.rfile.read(int(self.headers["content-length"])))
        policy = "default-src 'none';" + ("" if CONTROL else "\r\n") + " frame-ancestors 'none'"
        self.wfile.write(f"HTTP/1.1 200 OK\r\nContent-Security-Policy: {policy}\r\nContent-Length: 4\r\nConnection: close\r\n\r\npaid".encode())


shop = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Shop)
threading.Thread(target=shop.serve_forever, daemon=True).start()
url = f"http://127.0.0.1:{shop.server_port}"
with Cluster(3, ["--allow-http", url]) as cluster:
    cluster.publish(MODULE.replace("URL", url))
    cluster.cli("call", "charge", "--world", "w")
    tag = wait_for("the outcome", lambda: cluster.rows("SELECT tag FROM outcome"))[0]["tag"]
    verdict(tag != "Delivered", f"the service answered 200 to each of {len(attempts)} attempts, and the outcome is {tag}")
