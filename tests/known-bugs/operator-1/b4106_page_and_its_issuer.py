"""Two React pages, with the hook of this checkout and a real node.

B4106, `late`: a signed-in player's issuer is down for 33 s as the page loads. A call that is made ten seconds after it
is back must be the player's. In the control it is down for two seconds.
B4107, `anonymous`: guests are refused, and the page's function gives a new anonymous account each time. The page must
keep its player when it passes a new function. In the control it keeps the function.
"""
import base64

from rig import *

KIND, SECRET = WORDS[0], "s" * 40
PAGE = """
import { createHmac } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { createElement } from "react";
import { createRoot } from "react-dom/client";
import { useWorld } from "HOOK";
import { World } from "./bindings/world.js";

const [url, secret, kind, control] = process.argv.slice(2);
const part = (it) => Buffer.from(JSON.stringify(it)).toString("base64url");
function jwt(sub) {
  const text = `${part({ alg: "HS256" })}.${part({ iss: "https://studio.test", aud: "game", sub, exp: 4e9 })}`;
  return `${text}.${createHmac("sha256", secret).update(text).digest("base64url")}`;
}
globalThis.window = { HTMLIFrameElement: class {} };
const ownerDocument = { nodeType: 9, addEventListener() {} };
const root = createRoot({ nodeType: 1, tagName: "DIV", ownerDocument, addEventListener() {} });
let world, isUp = false, accounts = 0;
function Page({ refreshToken }) {
  ({ world } = useWorld(World, { nodes: [url], world: "vale", refreshToken }));
  return null;
}
const render = (refreshToken) => root.render(createElement(Page, { refreshToken }));
const who = async (it) => console.log(await it.reducers.who());
if (kind === "late") {
  await who(await World.connect({ nodes: [url], world: "vale", token: jwt("ann") }));
  render(async () => isUp ? jwt("ann") : Promise.reject(new Error("the issuer is down")));
  await sleep(control ? 2000 : 33_000);
  isUp = true;
} else {
  const mint = async () => jwt(`anonymous-${accounts++}`);
  render(mint);
  await sleep(5000);
  await who(world);
  render(control ? mint : () => mint());
}
await sleep(10_000);
await who(world);
process.exit(0);
"""
with open(f"{FOLDER}/keys.json", "w") as file:
    json.dump({"keys": [{"kty": "oct", "alg": "HS256", "k": base64.urlsafe_b64encode(SECRET.encode()).decode().rstrip("=")}]}, file)
flags = ["--issuer", "https://studio.test", "--audience", "game", "--issuer-keys", f"{FOLDER}/keys.json"]
cluster = Cluster(count=1, archive=None, flags=[*flags, "--guests", "allow" if KIND == "late" else "refuse"])
wasm = module(("export const version", "export const who = reducer({ returns: t.identity, run: (tx) => tx.caller });\nexport const version"))
cluster.publish("vale", wasm=wasm)
cluster.must("generate", wasm, "--language", "typescript", "--out", f"{FOLDER}/bindings")
modules, hook = os.path.abspath(f"{os.environ['PROJECT']}/node_modules"), os.environ.get("HOOK", f"{HERE}/../../../sdk/typescript/react/connection.ts")
with open(f"{FOLDER}/page.js", "w") as file:
    file.write(PAGE.replace("HOOK", hook))
bundle = [f"{modules}/.bin/esbuild", f"{FOLDER}/page.js", "--bundle", "--platform=node", "--format=esm", f"--outfile={FOLDER}/page.mjs"]
subprocess.run(bundle, check=True, env={**ENV, "NODE_PATH": modules})
page = ["node", "--no-warnings", "--experimental-websocket", f"{FOLDER}/page.mjs", cluster.nodes[0].url, SECRET, KIND, *["control"] * CONTROL]
first, second = subprocess.run(page, check=True, stdout=subprocess.PIPE, text=True, timeout=120).stdout.splitlines()
verdict(first != second, f"the player is {first}, and the page's call was made as {second}")
