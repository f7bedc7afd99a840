"""Machines made of namespaces, on a private network, and a player who knows what their world must hold."""

import itertools
import json
import os
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

REPRISE = sys.argv[2]
HERE = Path.cwd()
PATIENCE_S = 120
os.environ["PATH"] += ":/usr/sbin:/sbin"
for variable in [it for it in os.environ if it.lower().endswith("_proxy")]:
    del os.environ[variable]
numbers = itertools.count(2)
# The shipped files name an issuer, which no scene needs.
names = {"accounts.example.com": "127.0.0.1"}


def sh(script):
    subprocess.run(["sh", "-ec", script], check=True)


def until(what, holds):
    deadline = time.monotonic() + PATIENCE_S
    while not (found := holds()):
        assert time.monotonic() < deadline, f"waited in vain for {what}"
        time.sleep(0.1)
    return found


def set_name(name, ip):
    """Lists a name in the hosts file that all the machines share, or takes it out."""
    names[name] = ip
    (HERE / "hosts").write_text("".join(f"{ip} {name}\n" for name, ip in names.items() if ip))


def new_ip():
    return f"10.0.0.{next(numbers)}"


def set_up():
    set_name("localhost", "127.0.0.1")
    sh(f"""ip link set lo up; ip link add net type bridge; ip address add 10.0.0.254/24 dev net; ip link set net up
        ip link set net address 02:00:00:00:00:fe; mount --bind hosts /etc/hosts
        mkdir memory; mount -t tmpfs memory memory; {REPRISE} cluster secrets secrets.json""")
    os.environ["REPRISE_TOKEN"] = json.loads(Path("secrets.json").read_text())["token"]


class Machine:
    """A process with an address, a read-only root and no capabilities. It sees only the folders that it is given.

    `mounts` maps each of its paths to a folder outside, and whether it may write there. `launcher` runs the node.
    """

    def __init__(self, name, ip, arguments, mounts, variables=None, launcher="exec"):
        self.name, self.ip, self.link = name, ip, f"link{next(numbers)}"
        script = ["mkdir -p root; mount -t tmpfs root root; cd root; mkdir dev etc proc"]
        script += [f"mkdir {it}; mount --rbind /{it} {it}" for it in ("usr", "bin", "lib", "lib64") if Path("/", it).exists()]
        files = {"reprise": REPRISE, "etc/hosts": HERE / "hosts", "dev/null": "/dev/null", "dev/urandom": "/dev/urandom"}
        script += [f"touch {inside}; mount --bind {outside} {inside}" for inside, outside in files.items()]
        for inside, (outside, is_writable) in mounts.items():
            outside.mkdir(parents=True, exist_ok=True)
            script += [f"mkdir -p .{inside}; mount --bind -o {'rw' if is_writable else 'ro'} {outside} .{inside}"]
        script += [
            f"ip link add eth0 address 02:00:00:00:00:{int(ip.split('.')[3]):02x} type veth peer name {self.link} netns /proc/1/ns/net",
            f"ip link set lo up; ip address add {ip}/24 dev eth0; ip link set eth0 up",
            f"nsenter --net=/proc/1/ns/net ip link set {self.link} master net up",
            "mount -t proc proc proc; mount -o remount,bind,ro .",
            f"""exec chroot . setpriv --no-new-privs --bounding-set=-all sh -c '{launcher} /reprise "$@"' - "$@" """,
        ]
        command = ["unshare", "--net", "--mount", "--pid", "--kill-child", "sh", "-ec", "\n".join(script), "-", *arguments]
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env={"PATH": os.environ["PATH"], **(variables or {})})

    log_path = property(lambda self: HERE / f"{self.name}.log")

    def send(self, number):
        pid = self.process.pid
        while Path(f"/proc/{pid}/comm").read_text() != "reprise\n":
            pid = next(int(it.parent.name) for it in Path("/proc").glob("[0-9]*/status") if f"PPid:\t{pid}\n" in it.read_text())
        os.kill(pid, number)

    def stop(self, number=signal.SIGTERM):
        self.send(number)
        code = self.process.wait(PATIENCE_S)
        assert code == 0 or number == signal.SIGKILL, f"{self.name} exited with {code}"
        # The kernel may have removed it already.
        subprocess.run(["ip", "link", "delete", self.link], capture_output=True, check=False)


def is_answering(url, path):
    try:
        context = ssl.create_default_context(cafile=os.environ.get("REPRISE_AUTHORITY"))
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        return urllib.request.urlopen(url + path, timeout=2, context=context).status == 200
    except OSError:
        return False


def attempt(*words):
    done = subprocess.run([REPRISE, "--json", *words], stdout=subprocess.PIPE, text=True, check=False)
    return json.loads(done.stdout) if done.returncode == 0 else None


def reprise(*words):
    return until(" ".join(words), lambda: attempt(*words))


class Player:
    """Founds a cluster and counts in its world. The nth call must return n, so none is lost or repeated."""

    def __init__(self, urls):
        os.environ.update(REPRISE_URL=",".join(urls), REPRISE_WORLD="game")
        assert attempt("cluster", "init") is not None
        reprise("publish", "game.wasm")
        self.count = 0

    def play(self):
        self.count += 1
        answer = reprise("call", "bump", '{"name": "calls"}', f"--key=call-{self.count}")
        assert answer["value"] == self.count, answer
