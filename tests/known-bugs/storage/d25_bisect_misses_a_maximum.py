#!/usr/bin/env python3
"""D25. `bisect --until` holds when its query finds a row, but a maximum that is not a number counts as zero."""
from rig import *

archive = TMP + "/archive"
c = Cluster("--archive", archive, "--archive-interval=100ms")
c.publish("w")
c.call("w", "write", text="first")
c.await_archive("w")

search = lambda query: c.cli("bisect", "--world", "w", "--archive", archive, "--until", query).out
assert "began to hold" in search("SELECT text FROM note")
found = c.cli("bisect", "--world", "w", "--archive", archive, "--until", "SELECT max(text) FROM note")
verdict("never held" in found.out + found.err, "the maximum of a column that has a row is said never to have held", "it is not said never to have held")
