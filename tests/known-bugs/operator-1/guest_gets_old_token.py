"""A guest returns during the step `switch`, and is given a new token. Their next connection reaches a node that has
yet to restart. The token that they then keep must work after `finish`. In the control that node has restarted.
"""
from rig import *
import base64, random, struct


def uint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + uint(number >> 7)


def visit(node, token):
    """Says hello by WebSocket, and returns the token that a game would keep."""
    with socket.create_connection(("127.0.0.1", node.port), 15) as link, link.makefile("rb") as stream:
        link.sendall(("GET /v1/worlds/vale/connect?minor=1 HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
                      f"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {base64.b64encode(os.urandom(16)).decode()}\r\n\r\n").encode())
        while stream.readline().strip():
            pass
        hello = b"\0\1\1" + uint(len(token)) + token.encode() + b"\0" + uint(random.getrandbits(63)) + uint(1)
        link.sendall(b"\x82" + (bytes([128 | len(hello)]) if len(hello) < 126 else b"\xfe" + struct.pack(">H", len(hello))) + bytes(4) + hello)
        stream.read(2)[1] == 126 and stream.read(2)
        read = lambda: (byte := stream.read(1)[0]) & 127 | (read() << 7 if byte > 127 else 0)
        need(read() == 0, "there is no welcome")
        read()
        return stream.read(read()).decode() if read() else token


cluster = Cluster(archive=None)
a, b, c = cluster.nodes
cluster.publish("vale")
old = cluster.ask("POST", "/v1/guest")[1]["token"]
cluster.rotate("add")
cluster.must("cluster", "rotate", "switch", f"{FOLDER}/secrets.json")
restart = lambda node: (node.stop(), node.start(), cluster.ready())
restart(a); restart(b)
need((new := visit(a, old)) != old, "the token was not renewed")
CONTROL and restart(c)
kept = visit(c, new)
CONTROL or restart(c)
OWNER[0] = owners_token()
cluster.rotate("finish")
status = cluster.ask("POST", "/v1/worlds/vale/call/version", {}, token=kept)[0]
verdict(status == 401, f"node c gave the guest {'their old token' if kept == old else 'another token'} for the renewed one, and it now gets 401")
