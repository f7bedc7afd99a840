"""Ports for the scripts' nodes, taken in turn with every local cluster of the machine: see `crates/os/src/ports.rs`."""
import fcntl
import os
import socket
import tempfile

PORTS = range(10_100, 32_000)


def free_port() -> int:
    """One that stays free until its node starts, and while that is down."""
    with open(os.open(f"{tempfile.gettempdir()}/reprise-last-port", os.O_RDWR | os.O_CREAT, 0o666), "r+b") as turns:
        fcntl.flock(turns, fcntl.LOCK_EX)
        port = int.from_bytes(turns.read(2), "little")
        for _ in PORTS:
            port = port + 1 if port + 1 in PORTS else PORTS.start
            try:
                socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            os.pwrite(turns.fileno(), port.to_bytes(2, "little"), 0)
            return port
    raise OSError("no port is free")
