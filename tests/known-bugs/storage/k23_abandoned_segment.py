#!/usr/bin/env python3
"""A lone node is put back to a copy of its folder, and goes on. Later one log file is replaced by the one of that name from the history that
was abandoned, with its end unreadable."""
import struct
from rig import *

c = Cluster(start=False)
folder = c.data("a")


def start():
    """Each start begins a log file."""
    log = open(folder + ".log", "w")
    c.running["a"] = subprocess.Popen([REPRISE, "node", "--name=a", "--data", folder, "--secrets", c.secrets, "--no-mark", "--gateways=1",
                                       f"--member=a,{c.url('a')},127.0.0.1:{c.ports['a'][1]}"], stdout=log, stderr=log)
    PROCESSES.append(c.running["a"])


def write_and_stop(text, others=0):
    c.call("ember", "write", text=text)
    time.sleep(3)
    [c.call("other", "write", text="more") for _ in range(others)]
    c.kill("a")


def frames(log):
    """Where each begins, by docs/FORMATS.md."""
    at = 64
    while any(log[at:at + 56]):
        yield at
        at += 56 + struct.unpack_from("<Q", log, at + 32)[0]


start(), c.publish("ember"), c.publish("other"), write_and_stop("first")
shutil.copytree(folder, folder + ".copy")
start(), write_and_stop("abandoned", others=1)
[name] = [it for it in glob.glob(folder + "/log-*") if b"abandoned" in open(it, "rb").read()]
abandoned = open(name, "rb").read()

shutil.rmtree(folder)
os.rename(folder + ".copy", folder)
start(), write_and_stop("committed", others=20)
assert b"committed" in open(name, "rb").read()
start(), c.await_health(), c.notes("ember"), c.kill("a")

open(name, "wb").write(abandoned[:list(frames(abandoned))[-1]].ljust(len(abandoned), b"\0"))
start()
# The directory has entries in that file too.
has_diverged = lambda: "differs from the majority" in c.log("a")
read = lambda: c.http("a", "POST", "worlds/ember/sql", "SELECT * FROM note", timeout=3)[1].get("rows")
rows = until(None, lambda: has_diverged() or read(), 30)
print(*[it for it in c.log("a").splitlines() if "ERROR" in it], sep="\n")
verdict(has_diverged() or "abandoned" in str(rows), "the node ran abandoned entries as its own, which only a later hash can notice", "no abandoned entry was seen to run")
