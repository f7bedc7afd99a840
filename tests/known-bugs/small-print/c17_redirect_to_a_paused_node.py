"""C17. Of three stand-ins for nodes, the first redirects to the second, which is paused. The third would answer."""
import http.server, os, socket, subprocess, sys, threading

paused = socket.create_server(("127.0.0.1", 0))
paused_url = f"http://127.0.0.1:{paused.getsockname()[1]}"


def node(status, code):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            self.send_response(200 if self.path == "/v1/alive" else status)
            self.send_header("Location", paused_url + self.path)
            self.end_headers()
            self.wfile.write(b'{"error":{"code":"%s","message":"no"}}' % code)

        do_POST = do_GET

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


urls = ",".join([node(307, b"elsewhere"), paused_url, node(403, b"forbidden")])
try:
    done = subprocess.run([os.environ["REPRISE"], "sql", "SELECT 1", "--world=bank", "--url", urls], capture_output=True, text=True, timeout=30)
except subprocess.TimeoutExpired:
    print("BUG: after 30 s the command line still waits for the paused node")
    sys.exit(1)
assert "(forbidden)" in done.stderr, done.stderr
print("ok: the third node was asked")
