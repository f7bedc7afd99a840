"""Serves S3 until the standard input ends. An empty line takes it off its port, or puts it back.

The line `throttle` has it refuse requests in bursts, and `hold` has it answer no listing of pieces.

The arguments are the port, and how many seconds it takes to store a piece of a snapshot.
"""

import itertools
import logging
import sys
import threading
import time
from urllib.parse import parse_qs

from moto.s3.models import S3Backend, s3_backends
from moto.server import ThreadedMotoServer

logging.disable(logging.INFO)
s3_backends["123456789012"]["aws"].create_bucket("backups", "us-east-1")
put_object = S3Backend.put_object


def put_slowly(self, bucket, key, *rest, **options):
    time.sleep(float(sys.argv[2]) if "/packs/" in key else 0)
    return put_object(self, bucket, key, *rest, **options)


S3Backend.put_object = put_slowly


modes = set()
requests = itertools.count()
has_held = threading.Event()


def strictly(app):
    """Refuses a listing whose marker is outside its prefix, as MinIO did before 2024."""

    def serve(request, respond):
        query = {name: values[0] for name, values in parse_qs(request["QUERY_STRING"]).items()}
        marker = query.get("start-after", query.get("marker"))
        if marker is not None and not marker.startswith(query.get("prefix", "")):
            respond("501 Not Implemented", [("Content-Type", "application/xml")])
            return [b"<Error><Code>NotImplemented</Code></Error>"]
        if "throttle" in modes and next(requests) % 20 < 5:
            respond("503 Service Unavailable", [("Content-Type", "application/xml")])
            return [b"<Error><Code>SlowDown</Code></Error>"]
        if "hold" in modes and "/packs/" in query.get("prefix", ""):
            has_held.set()
            threading.Event().wait()
        return app(request, respond)

    return serve


while True:
    server = ThreadedMotoServer("127.0.0.1", int(sys.argv[1]), verbose=False)
    server.start()
    server._server.app = strictly(server._server.app)
    print("up", flush=True)
    while (is_wanted := sys.stdin.readline()).strip():
        modes.add(is_wanted.strip())
        if "hold" in modes:
            has_held.wait()
        print("done", flush=True)
    server.stop()
    server._server.server_close()
    print("down", flush=True)
    if not is_wanted or not sys.stdin.readline():
        break
