"""Compilers name themselves in a custom section of a module. One such section, which changes no behaviour, makes a seed play another story."""
from harness import *

with tempfile.TemporaryDirectory() as folder:
    subprocess.run([REPRISE, "build", os.environ["PROJECT"] + "/examples/bank", "--out", folder + "/bank.wasm"], check=True)

    def play():
        done = subprocess.run([REPRISE, "sim", "--seeds=0..8", "--threads=1", "--workload=bank", "--json"], env={**os.environ, "REPRISE_MODULES": folder}, capture_output=True)
        return json.loads(done.stdout)["simulated_s"]

    first = play()
    assert play() == first
    with open(folder + "/bank.wasm", "ab") as module:
        module.write(b"\0" + text(text("compiler") + b"another"))
    second = play()
verdict(first != second, f"eight seeds last {first} simulated seconds with one module, and {second} with its twin")
