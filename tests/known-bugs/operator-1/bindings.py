"""Runs a little JavaScript with a module's generated bindings."""
import json, os, subprocess, tempfile

from rig import FOLDER


def evaluate(cluster, wasm, expression):
    """The expression may use `bindings`, and `world`, which is connected to `vale`."""
    folder = tempfile.mkdtemp(dir=FOLDER)
    cluster.must("generate", wasm, "--language", "typescript", "--out", folder)
    open(f"{folder}/package.json", "w").write('{ "type": "module" }')
    open(f"{folder}/main.js", "w").write(f"""import WebSocket from "{os.path.abspath(os.environ['PROJECT'])}/node_modules/ws/wrapper.mjs";
        import * as bindings from "./world.js";
        const world = await bindings.World.connect({{ nodes: ["{cluster.nodes[0].url}"], world: "vale", WebSocket }});
        console.log(JSON.stringify(await (async () => {expression})().catch((it) => it.code) ?? null));
        process.exit();""")
    return json.loads(subprocess.check_output(["node", f"{folder}/main.js"], timeout=60))
