"""B9991: ember is closed while `restore --replace` has it fenced. A link holds the command's record back until the closing is confirmed.

The control closes it before the command begins.
"""
import select, socket
from scene import *


def close():
    closings.append(cluster.show("world", "close", "ember")[0])


def carry(near):
    try:
        with near, socket.create_connection(("127.0.0.1", cluster.nodes[0].port)) as far:
            while data := (side := select.select([near, far], [], [])[0][0]).recv(1 << 18):
                if side is near and data.startswith(b"POST /v1/restores/") and b"?parts=" in data and not closings:
                    close()
                (far if side is near else near).sendall(data)
    except OSError:
        pass


def accept():
    while True:
        threading.Thread(target=carry, args=[door.accept()[0]], daemon=True).start()


cluster, closings, door = brisk_cluster(), [], socket.create_server(("127.0.0.1", 0))
threading.Thread(target=accept, daemon=True).start()
cluster.publish("ember"); cluster.call("ember", "write", text="one"); at = moment(); cluster.archived("ember")
CONTROL and close()
code, _ = cluster.show("restore", "--world", "ember", "--replace", "--at", at, "--url", f"http://127.0.0.1:{door.getsockname()[1]}")
need(closings, "no record has passed the link")
verdict(closings == [0] and not is_closed(cluster, "ember"), f"the closing was confirmed, the restore exits with {code}, and ember is open")
