"""Serves S3 until the standard input ends. Each line takes it off its port, or puts it back.

The arguments are the port, and how many seconds it takes to store a piece of a snapshot.
"""

import logging
import sys
import time

from moto.s3.models import S3Backend, s3_backends
from moto.server import ThreadedMotoServer

logging.disable(logging.INFO)
s3_backends["123456789012"]["aws"].create_bucket("backups", "us-east-1")
put_object = S3Backend.put_object


def put_slowly(self, bucket, key, *rest, **options):
    time.sleep(float(sys.argv[2]) if "/packs/" in key else 0)
    return put_object(self, bucket, key, *rest, **options)


S3Backend.put_object = put_slowly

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
