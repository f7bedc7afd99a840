"""Serves S3 until the standard input ends. Each line takes it off its port, or puts it back."""

import logging
import sys

from moto.s3.models import s3_backends
from moto.server import ThreadedMotoServer

logging.disable(logging.INFO)
s3_backends["123456789012"]["aws"].create_bucket("backups", "us-east-1")

while True:
    server = ThreadedMotoServer("127.0.0.1", int(sys.argv[1]), verbose=False)
    server.start()
    print("up", flush=True)
    is_wanted = sys.stdin.readline()
    server.stop()
    server._server.server_close()
    print("down", flush=True)
    if not is_wanted or not sys.stdin.readline():
        break
