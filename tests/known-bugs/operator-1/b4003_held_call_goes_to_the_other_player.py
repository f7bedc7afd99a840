"""B4003: a React page goes from Ann to Bob, whose issuer is slow, and he buys. It goes back to Ann, and she pays.

With --control, the page stays with Bob.
"""
import base64, json, os, subprocess

from rig import CONTROL, FOLDER, HERE, Cluster, module, need, verdict

BUY = """export const purses = table("purse", { columns: { owner: t.identity }, key: "owner" });
export const buy = reducer({ run: (tx) => void purses.upsert({ owner: tx.caller }) });
"""
key = {"kty": "oct", "kid": "1", "alg": "HS256", "k": base64.urlsafe_b64encode(b"7" * 33).decode()}
json.dump({"keys": [key]}, open(f"{FOLDER}/keys.json", "w"))
cluster = Cluster(archive=None, flags=["--issuer", "https://studio.example", "--audience", "game", "--issuer-keys", f"{FOLDER}/keys.json"])
cluster.publish("vale", wasm=module(("export const version", BUY + "export const version")))
project = os.path.abspath(os.environ["PROJECT"])
subprocess.run([f"{project}/node_modules/esbuild/bin/esbuild", f"{HERE}/b4003_page.js", "--bundle", "--platform=node", f"--outfile={FOLDER}/page.cjs"],
               env={**os.environ, "NODE_PATH": f"{project}/node_modules"}, check=True, capture_output=True)
seen = json.loads(subprocess.check_output(["node", f"{FOLDER}/page.cjs", cluster.nodes[0].url, "bob" if CONTROL else "ann"], timeout=60))
need(seen["ann"], "Ann did not get in")
verdict(seen["ann"] in cluster.column("vale", "purse", "owner"), f"Bob's purchase was {seen['outcome']}, and Ann paid")
