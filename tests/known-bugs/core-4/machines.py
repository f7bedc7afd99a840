"""Adds disks, clocks and PostgreSQL's protocol to the rig of core-1. Needs root, loop devices and gcc."""
import asyncio, fcntl, os, struct, sys
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../core-1")
from rig import *

CLOCK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static int (*real)(clockid_t, struct timespec *);
static volatile long *error;
int clock_gettime(clockid_t id, struct timespec *it) {
    if (!real) {
        error = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_ERROR"), O_RDONLY), 0);
        real = dlsym(RTLD_NEXT, "clock_gettime");
    }
    int result = real(id, it);
    if (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE) it->tv_sec += *error;
    return result;
}
"""


def give_clock(node):
    library = f"{node.rig.folder}/clock.so"
    os.path.exists(library) or subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=CLOCK.encode(), check=True)
    node.env |= {"LD_PRELOAD": library, "CLOCK_ERROR": f"{node.disk}.clock"}
    with open(f"{node.disk}.clock", "wb") as file:
        file.write(bytes(8))


def set_clock(node, seconds):
    with open(f"{node.disk}.clock", "r+b") as file:
        file.write(struct.pack("q", seconds))


def give_disk(node):
    with open(f"{node.disk}.img", "wb") as file:
        file.truncate(1 << 30)
    subprocess.run(["mkfs.ext4", "-q", "-m0", f"{node.disk}.img"], check=True)
    mount(node)


def mount(node):
    subprocess.run(["mount", "-o", "loop,discard", f"{node.disk}.img", node.disk], check=True)


def control(node, request, word=0):
    need(os.path.ismount(node.disk), "only a node's own disk may be harmed")
    folder = os.open(node.disk, os.O_RDONLY)
    try:
        fcntl.ioctl(folder, request, struct.pack("I", word))
    finally:
        os.close(folder)


def stall(node):
    control(node, 0xC0045877)
    node.is_stalled = True


def fill(node):
    need(os.path.ismount(node.disk), "only a node's own disk may be filled")
    with open(f"{node.disk}/ballast", "ab") as file:
        step = 1 << 28
        while step >= 4096:
            try:
                os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)
            except OSError:
                step //= 2


def mend(node):
    if getattr(node, "is_stalled", False):
        control(node, 0xC0045878)
        node.is_stalled = False
    os.path.exists(f"{node.disk}/ballast") and os.remove(f"{node.disk}/ballast")


def cut_power(*nodes):
    """All that was not flushed is lost."""
    [it.is_running() and it.pause() for it in nodes]
    [control(it, 0x8004587D, 2) for it in nodes]
    for node in nodes:
        node.power_off()
        need(until(lambda: not subprocess.run(["umount", node.disk]).returncode, 5), "the disk is busy")
        mount(node)


class Postgres:
    @classmethod
    async def open(cls, node, world, token):
        self = cls()
        self.reader, self.writer = await asyncio.open_connection("127.0.0.1", node.port)
        body = struct.pack(">I", 196608) + f"user\0u\0database\0{world}\0\0".encode()
        self.writer.write(struct.pack(">I", len(body) + 4) + body)
        self.token = token
        if (await self.finish())[0]:
            raise OSError("refused")
        return self

    def send(self, kind, body=b""):
        self.writer.write(kind + struct.pack(">I", len(body) + 4) + body)

    async def finish(self):
        error, tags, rows = None, [], []
        while True:
            kind, size = struct.unpack(">cI", await self.reader.readexactly(5))
            body = await self.reader.readexactly(size - 4)
            if kind == b"R" and body[3] == 3:
                self.send(b"p", self.token.encode() + b"\0")
            elif kind == b"E":
                fields = {it[:1]: it[1:].decode() for it in body.split(b"\0")}
                error = fields[b"C"], fields[b"M"]
            elif kind == b"C":
                tags.append(body[:-1].decode())
            elif kind == b"D":
                rows.append(body[6:].decode())
            elif kind == b"Z":
                return error, tags, rows

    async def run(self, statements, is_extended=False):
        """The error, the tags, and the rows, which may have only one column."""
        for it in statements * is_extended:
            self.send(b"P", b"\0" + it.encode() + bytes(3)), self.send(b"B", bytes(8)), self.send(b"E", bytes(5))
        self.send(b"S") if is_extended else self.send(b"Q", ";".join(statements).encode() + b"\0")
        return await self.finish()


def build(rig, edition=1, name="ledger", usual=Rig.module):
    """The rig builds only the modules of its own folder."""
    import rig as home
    before, home.__file__ = home.__file__, __file__ if "/" in name else home.__file__
    try:
        return usual(rig, edition, name.split("/")[-1])
    finally:
        home.__file__ = before


def equip(node, *words, usual=Node.__init__):
    usual(node, *words), give_disk(node), give_clock(node)


Rig.module = build
