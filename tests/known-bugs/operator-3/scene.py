"""The rig of `operator-1`, and what the scripts beside this file add to it."""
import importlib
import os
import sys
import time
from datetime import datetime, timezone

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator-1"))
rig = importlib.import_module("rig")
BRISK = ["--archive-interval", "500ms"]


def quiet_moment():
    """A time for `--at`, with a second on either side of it."""
    time.sleep(1)
    moment = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    time.sleep(1)
    return moment


def hub_and_template(flags=()):
    cluster = rig.Cluster(flags=flags)
    cluster.publish("hub", "arena")
    cluster.must("world", "template", "arena", "--expire-after", 600)
    return cluster


def lose_and_restore(cluster, *words):
    cluster.lose()
    cluster = rig.Cluster(flags=cluster.flags)
    rig.need(cluster.show("restore", "--all", *words)[0] == 0, "the restore failed")
    return cluster
