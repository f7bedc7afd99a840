"""Confined readers behind a relay that notes what they are sent, and nodes of two releases. It builds on promises/nodes.py."""
import importlib.util, os, re, socket, sys
sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
os.environ.setdefault("PROJECT", f"{HERE}/../../..")
sys.path.insert(0, f"{HERE}/../promises")
import nodes as base
from nodes import *

spec = importlib.util.spec_from_file_location("wire", f"{HERE}/../security/rig.py")
wire = importlib.util.module_from_spec(spec)
spec.loader.exec_module(wire)
GAME = f"{FOLDER}/game.wasm"
with open(GAME, "wb") as file:
    file.write(wire.module([wire.table("t", [("id", wire.U32)])], [wire.reducer("go")], wire.finish(0, 0)))


class Relay:
    """Passes connections on to a port, and keeps what each client sends."""

    def __init__(self, port):
        self.listener, self.streams, self.to = socket.create_server(("127.0.0.1", 0)), [], port
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        wire.spawn(self.serve)

    def serve(self):
        while True:
            wire.spawn(self.join, self.listener.accept()[0])

    def join(self, client):
        with client, socket.create_connection(("127.0.0.1", self.to)) as node:
            self.streams.append(kept := bytearray())
            wire.spawn(self.pump, client, node, kept)
            self.pump(node, client, bytearray())

    def pump(self, source, sink, kept):
        while data := source.recv(65536):
            kept += data
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)

    def shown(self, token):
        """The first line of each connection that carried this token, in a header or in a WebSocket's hello."""
        def plain(stream):
            head, _, rest = bytes(stream).partition(b"\r\n\r\n")
            if b"websocket" not in head.lower() or len(rest) < 8:
                return stream
            at = 4 if rest[1] & 127 == 126 else 2
            return bytes(it ^ rest[at + n % 4] for n, it in enumerate(rest[at + 4:]))
        return [re.split(b"\r", it)[0].decode() for it in self.streams if token.encode() in plain(it)]


class Reader(Node):
    """A confined reader, whose URL is its relay's."""

    def __init__(self, name, flags=("--every-world",)):
        super().__init__(name, flags)
        self.relay = Relay(self.port)
        self.url = self.relay.url

    def start(self):
        [it.close() for it in self.holding]
        secrets = f"{FOLDER}/{self.name}.json"
        place = ["--name", self.name, "--join", NODES[0].url, "--url", self.url, "--peer", f"127.0.0.1:{self.peer}"]
        if not os.path.exists(secrets):
            duty = [it for it in self.flags if it == "--every-world"]
            must(NODES[:1], "cluster", "reader", secrets, "--secrets", f"{FOLDER}/secrets.json", *place, *duty)
        self.process = subprocess.Popen(
            [base.REPRISE, "node", "--data", self.data, "--secrets", secrets, "--mark-dir", self.marks, "--gateways", "1",
             "--listen", f"127.0.0.1:{self.port}", *place, *self.flags],
            stdout=open(f"{FOLDER}/{self.name}.log", "a"), stderr=subprocess.STDOUT)
        assert until(self.is_ready, 60), self.log()


def use(program):
    """Later starts and commands run this binary."""
    base.REPRISE = program


def restart(node):
    node.process.terminate(), node.process.wait(), node.start()
    assert until(node.is_ready, 60), node.log()


def issue(node, name="shop", worlds=("*",)):
    status, answer = node.ask("POST", f"/v1/tokens/{name}", {"worlds": list(worlds), "write": True}, seconds=20)
    assert status == 200, answer
    return answer["token"]


def recover_after_losing(wiped, founders, running):
    """The verdict is whether `recover` says that a node which answers does not."""
    for node in wiped:
        node.wipe()
    for node in founders:
        node.start()
    time.sleep(4)
    _, text = reprise(founders, "recover", "--accept-loss")
    print(text)
    assert running.ask("GET", "/v1/survey")[0] == 200
    is_missed = f"no answer from {running}," in text
    verdict(is_missed, f"`recover` {'stops for want of' if is_missed else 'hears from'} node {running}, which is running")
