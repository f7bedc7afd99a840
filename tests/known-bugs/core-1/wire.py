"""The client protocol, written from docs/reference/protocol.md alone."""
import asyncio, struct

WIDTHS = [1, 1, 2, 4, 8, 1, 2, 4, 8, 4, 8, None, None, 16, 8, 8]


def uint(n):
    out = bytearray()
    while n > 127:
        out.append(n & 127 | 128)
        n >>= 7
    return bytes(out) + bytes([n])


def blob(it):
    it = it.encode() if isinstance(it, str) else it
    return uint(len(it)) + it


def maybe(it, pack):
    return b"\0" if it is None else b"\1" + pack(it)


def many(items, pack):
    return uint(len(items)) + b"".join(map(pack, items))


def hash_rows(rows, seed):
    mask, highs, lows = 0xFFFFFFFF, 0, 0
    turn = lambda x, by: ((x & mask) << by | (x & mask) >> 32 - by) & mask
    for row in rows:
        high, low = seed, ~seed & mask
        for byte in row + b"\1\1\1":
            high = turn((high ^ byte) * 0x9E3779B1, 15)
            low = turn((low ^ high) * 0x85EBCA77, 13)
            high = high + low & mask
        highs, lows = highs + high, lows + low
    return (highs & mask) << 32 | lows & mask


class Reader:
    def __init__(self, data):
        self.data, self.at = data, 0

    def __bool__(self):
        return self.at < len(self.data)

    def take(self, n):
        self.at += n
        assert self.at <= len(self.data)
        return self.data[self.at - n:self.at]

    def uint(self):
        n = shift = 0
        while True:
            byte = self.data[self.at]
            self.at, n, shift = self.at + 1, n | (byte & 127) << shift, shift + 7
            if byte < 128:
                return n

    def blob(self): return self.take(self.uint())
    def text(self): return self.blob().decode()
    def maybe(self, read): return read() if self.uint() else None
    def many(self, read): return [read() for _ in range(self.uint())]
    def error(self): return self.uint(), self.text(), self.maybe(self.uint)
    def fields(self): return self.many(lambda: (self.text(), self.type()))

    def type(self):
        """The width of a scalar. The rows that are read here have no other type."""
        def node():
            kind = self.uint()
            return WIDTHS[self.uint()] if kind == 0 else kind > 2 and self.many(self.text)
        return self.many(node)[0]

    def schema(self):
        def table():
            self.text()
            self.uint() == 2 and (self.uint(), self.uint(), self.maybe(self.uint))
            self.uint() == 2 and self.text()
            columns = self.fields()
            indexes = self.many(lambda: (self.text(), self.many(self.uint), self.uint()))
            self.maybe(self.uint)
            return columns, indexes[0][1] if indexes else []

        def named():
            name = Reader(self.data[self.at:self.at + 80]).text()
            return name, *table()
        tables = self.many(named)
        self.many(lambda: (self.text(), self.uint(), self.fields(), self.type(), self.maybe(self.uint)))
        return tables


class Socket:
    @classmethod
    async def open(cls, port, world, minor):
        self = cls()
        self.reader, self.writer = await asyncio.open_connection("127.0.0.1", port)
        self.writer.write(f"GET /v1/worlds/{world}/connect?minor={minor} HTTP/1.1\r\nHost: 127.0.0.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                          "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n".encode())
        if b" 101 " not in await self.reader.readuntil(b"\r\n\r\n"):
            self.writer.close()
            raise OSError("no upgrade")
        return self

    def send(self, data, kind=2):
        size = bytes([128 | len(data)]) if len(data) < 126 else struct.pack(">BH", 254, len(data)) if len(data) < 65536 else struct.pack(">BQ", 255, len(data))
        self.writer.is_closing() or self.writer.write(bytes([128 | kind]) + size + b"\0\0\0\0" + data)

    async def frame(self):
        while True:
            kind, size = await self.reader.readexactly(2)
            if size > 125:
                size = int.from_bytes(await self.reader.readexactly(2 if size == 126 else 8), "big")
            data = await self.reader.readexactly(size)
            if kind & 15 == 9:
                self.send(data, 10)
            elif kind & 15 == 8:
                raise OSError("closed")
            elif kind & 15 == 2:
                return Reader(data)
