"""Plays the part of a scheduler or of systemd, from the files in deploy/. Its arguments are a scene and the binary.

The cluster tests run it in namespaces of its own, and in an empty folder but for game.wasm.
"""

import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import yaml
from machines import HERE, REPRISE, Machine, Player, is_answering, new_ip, numbers, reprise, set_name, set_up, sh, until

DEPLOY = Path(__file__).resolve().parents[2] / "deploy"
HOSTS = [f"{it}.example.com" for it in "abc"]
URLS = [f"https://{it}:7001" for it in HOSTS]


def make_certificates(names):
    sh(f"{REPRISE} cluster certificates tls " + " ".join(f"{name}={host}" for name, host in zip(names, HOSTS, strict=True)))
    os.environ["REPRISE_AUTHORITY"] = str(HERE / "tls/authority.pem")


def wait_until_ready(urls, path="/v1/ready"):
    until(f"{urls} to be ready", lambda: all(is_answering(it, path) for it in urls))


class Pod:
    """One pod of the StatefulSet, with a new address and new empty folders. Its claim is that of the last."""

    manifest = next(yaml.safe_load_all((DEPLOY / "kubernetes/nodes.yaml").read_text()))
    spec = manifest["spec"]["template"]["spec"]
    container = spec["containers"][0]

    def __init__(self, index, has_zone=True):
        self.name, self.index, self.ip = f"{self.manifest['metadata']['name']}-{index}", index, new_ip()
        fields = {"metadata.name": self.name, "metadata.labels['topology.kubernetes.io/zone']": f"zone-{index}" * has_zone}
        self.variables = {it["name"]: fields[it["valueFrom"]["fieldRef"]["fieldPath"]] for it in self.container["env"]}
        volumes = {it["name"]: self.make_volume(it) for it in self.spec["volumes"]}
        volumes |= {it["metadata"]["name"]: (HERE / self.name, True) for it in self.manifest["spec"]["volumeClaimTemplates"]}
        self.mounts = {}
        for mount in self.container["volumeMounts"]:
            folder, is_writable = volumes[mount["name"]]
            self.mounts[mount["mountPath"]] = folder / self.expand(mount.get("subPathExpr", "")), is_writable
        self.start()
        self.announce(self.ip)

    def make_volume(self, volume):
        folder = HERE / volume.get("emptyDir", {}).get("medium", "disk").lower() / self.ip / volume["name"]
        if "emptyDir" in volume:
            return folder, True
        source = volume.get("secret") or volume["configMap"]
        kustomization = yaml.safe_load((DEPLOY / "kubernetes/kustomization.yaml").read_text())
        generators = kustomization["secretGenerator" if "secret" in volume else "configMapGenerator"]
        files = {Path(it).name: it for each in generators if each["name"] in source.values() for it in each["files"]}
        for item in source.get("items", [{"key": it, "path": it} for it in files]):
            (folder / item["path"]).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(files[item["key"]], folder / item["path"])
        return folder, False

    def expand(self, text):
        return re.sub(r"\$\((\w+)\)", lambda it: self.variables[it[1]], text)

    def start(self):
        self.machine = Machine(self.name, self.ip, map(self.expand, self.container["args"]), self.mounts, self.variables)

    def announce(self, ip):
        set_name(f"{self.name}.{self.manifest['spec']['serviceName']}", ip)
        set_name(HOSTS[self.index], ip)

    def delete(self, number=signal.SIGTERM):
        self.machine.stop(number)
        self.announce(None)


def stateful_set():
    shutil.copy(DEPLOY / "kubernetes/node.toml", ".")
    indexes = range(Pod.manifest["spec"]["replicas"])
    make_certificates(f"reprise-{it}" for it in indexes)
    alive, ready = (Pod.container[it]["httpGet"]["path"] for it in ("livenessProbe", "readinessProbe"))
    pods = [Pod(it, has_zone=False) for it in indexes]
    wait_until_ready(URLS, alive)
    assert not any(is_answering(it, ready) for it in URLS)
    player = Player(URLS)
    wait_until_ready(URLS, ready)
    for pod in pods:
        assert [it.stem for folder, _ in pod.mounts.values() for it in folder.rglob("*.key")] == [pod.name]
        # A pod has no device that would show a restore, and must say so.
        assert "restore_signs" in pod.machine.log_path.read_text()

    # A rolling update, to a Kubernetes that tells pods their zones.
    for index in reversed(indexes):
        pods[index].delete()
        player.play()
        pods[index] = Pod(index)
        wait_until_ready([URLS[index]], ready)
    until("the zones", lambda: [it["zone"] for it in reprise("node", "list")["nodes"]] == [f"zone-{it}" for it in indexes])

    # A container crashes, and is started again in its pod.
    pods[0].machine.stop(signal.SIGKILL)
    pods[0].start()
    wait_until_ready(URLS, ready)

    # A machine is lost, and another pod is evicted before the first has been scheduled again.
    pods[2].delete(signal.SIGKILL)
    player.play()
    pods[1].delete()
    pods[1] = Pod(1)
    player.play()
    pods[2] = Pod(2)
    wait_until_ready(URLS, ready)

    # The set is scaled to nothing, and back.
    for pod in pods:
        pod.delete()
    pods = [Pod(it) for it in indexes]
    wait_until_ready(URLS, ready)
    player.play()


def bare_addresses():
    """Only the URLs have names. A node is told where the founders are as it starts, and never afterwards."""
    ips = {name: new_ip() for name in "abcde"}
    urls = {name: f"http://{name}.example.com:7001" for name in ips}
    machines = {}

    def start(name):
        founding = [f"--member={it},{urls[it]},{ips[it]}:7101" for it in "abc"]
        joining = [f"--join={urls['a']}", f"--url={urls[name]}", f"--peer={ips[name]}:7101"]
        arguments = ["node", f"--name={name}", "--data=/data", "--secrets=/data/secrets.json", "--no-mark", "--insecure"]
        arguments += ["--listen=0.0.0.0:7001", "--peer-listen=0.0.0.0:7101", *(founding if name in "abc" else joining)]
        sh(f"mkdir -p {name}; cp secrets.json {name}")
        machines[name] = Machine(name, ips[name], arguments, {"/data": (HERE / name, True)})
        set_name(f"{name}.example.com", ips[name])

    def settle():
        wait_until_ready(urls.values())
        addresses = {name: f"{ip}:7101" for name, ip in ips.items()}
        until("the addresses", lambda: {it["name"]: it["peer"] for it in reprise("node", "list")["nodes"]} == addresses)
        player.play()

    for name in "abc":
        start(name)
    player = Player([urls[it] for it in "abc"])
    for name in "de":
        start(name)
    settle()

    for name in reversed(ips):
        machines[name].stop()
        ips[name] = new_ip()
        start(name)
        settle()

    # Each takes another's address.
    for machine in machines.values():
        machine.stop()
    ips.update(zip("bcdea", list(ips.values()), strict=True))
    for name in ips:
        start(name)
    settle()


def unit():
    """The root is read-only but for the unit's own folders, as under ProtectSystem=strict, and has no devices or homes."""
    text = (DEPLOY / "reprise.service").read_text()
    settings = dict(it.split("=", 1) for it in text.splitlines() if re.match(r"\w+=", it))
    program, *arguments = settings["ExecStart"].split()
    Path("reprise.service").write_text(text.replace(program, REPRISE))
    verdict = subprocess.run(["systemd-analyze", "verify", "./reprise.service"], capture_output=True, text=True, check=False)
    assert verdict.returncode == 0 and "reprise" not in verdict.stderr, verdict.stderr

    make_certificates("abc")
    ips = dict(zip("abc", ["10.0.0.1", "10.0.0.2", "10.0.0.3"], strict=True))

    def start(name):
        sh(f"mkdir -p {name}/etc/tls; cp secrets.json {name}/etc; cp tls/authority.pem tls/{name}.* {name}/etc/tls")
        file = (DEPLOY / "node.toml").read_text().replace('name = "a"', f'name = "{name}"')
        Path(name, "etc/node.toml").write_text(file.replace('peer_listen = "10.0.0.1', f'peer_listen = "{ips[name]}'))
        run = "run" if settings["RuntimeDirectoryPreserve"] == "yes" else f"run-{next(numbers)}"
        mounts = {
            "/etc/reprise": (HERE / name / "etc", False),
            f"/var/lib/{settings['StateDirectory']}": (HERE / name / "state", True),
            f"/run/{settings['RuntimeDirectory']}": (HERE / "memory" / name / run, True),
            "/tmp": (HERE / name / f"tmp-{next(numbers)}", True),
        }
        set_name(f"{name}.example.com", ips[name])
        # A node with a low process id would take itself for a container's.
        return Machine(name, ips[name], arguments, mounts, launcher="for _ in $(seq 20); do /bin/true; done; trap : EXIT;")

    machines = {name: start(name) for name in ips}
    player = Player(URLS)
    wait_until_ready(URLS)
    for machine in machines.values():
        machine.send(signal.SIGHUP)
    player.play()

    # Two nodes need no third after a restart only if their marks have outlived it.
    for number in signal.SIGSTOP, signal.SIGKILL:
        for machine in machines.values():
            (machine.stop if number == signal.SIGKILL else machine.send)(number)
    machines = {name: start(name) for name in "ab"}
    player.play()
    machines["c"] = start("c")

    for name in ips:
        wait_until_ready(URLS)
        machines[name].stop()
        player.play()
        machines[name] = start(name)


set_up()
try:
    {"stateful_set": stateful_set, "bare_addresses": bare_addresses, "unit": unit}[sys.argv[1]]()
except BaseException:
    sh("tail -n 30 *.log >&2")
    raise
