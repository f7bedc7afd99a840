"""A driver's `executemany`: 1,000 small updates before one Sync, in a table of 5,000 rows. The control has a Sync after each."""
import struct
from rig import *

it = Cluster(count=1)
it.publish("ember")
open(f"{FOLDER}/note.csv", "w").write("id,text\n" + "".join(f"{number},n{number}\n" for number in range(1, 5001)))
it.must("import", "note", f"{FOLDER}/note.csv", "-w", "ember")

message = lambda kind, body=b"": kind + struct.pack("!i", len(body) + 4) + body
link = socket.create_connection(("127.0.0.1", it.nodes[0].port), 60)
file, errors = link.makefile("rb"), []

def send(messages):
    link.sendall(messages)
    while True:
        head = file.read(5)
        body = file.read(struct.unpack("!i", head[1:])[0] - 4)
        if head[:1] == b"E": errors.extend(field[1:].decode() for field in body.split(b"\0") if field[:1] == b"M")
        if head[:1] == b"Z": return

link.sendall(message(b"", struct.pack("!i", 3 << 16) + b"user\0me\0database\0ember\0\0")); file.read(9)
send(message(b"p", TOKEN.encode() + b"\0"))
SYNC = message(b"S")
send(message(b"P", b"s\0UPDATE note SET text = 'done' WHERE text = $1\0\0\0") + SYNC)
runs = [message(b"B", b"\0s\0" + struct.pack("!hhi", 0, 1, len(text)) + text + b"\0\0") + message(b"E", bytes(5)) for text in (b"n%d" % number for number in range(1, 1001))]
[send(batch + SYNC) for batch in (runs if CONTROL else [b"".join(runs)])]
done = it.notes("ember").count("done")
verdict(done != 1000, f"{done} of 1000 updates ran: {errors[:1]}")
