#!/usr/bin/env python3
"""`reprise dev` silently leaves out the tables and reducers of a library crate's files that no other code calls.

The game keeps its bans and its shop in the crate `rules`, and has `pub use rules::*`. Its `connect` turns every guest away. The control is `dev --release`.
"""
from scene import *
import re, urllib.parse

USES = "use reprise_module::prelude::*;\n"
FILES = {
    "rules/src/lib.rs": "pub mod bans;\npub mod purses;\npub mod shop;\n",
    "rules/src/purses.rs": USES + "#[table(public)] pub struct Purse { #[key] pub id: u32, pub gold: u32 }\n",
    "rules/src/bans.rs": USES + '#[reducer(connect)] pub fn arrive(_tx: &mut Tx) -> Result { bail!("the game is closed") }\n',
    "rules/src/shop.rs": USES + "#[table(public)] pub struct Ware { #[key] id: u32 }\n#[reducer] pub fn buy(_tx: &mut Tx) {}\n",
    "src/lib.rs": USES + "pub use rules::*;\nuse rules::purses::*;\n"
                  "#[reducer] pub fn work(tx: &mut Tx) -> Result { Ok(tx.purse().upsert(&Purse { id: 1, gold: 1 })?) }\n",
}


def story(rig):
    game, sdk = f"{os.environ.get('MODULES', rig.folder)}/split", f'reprise-module = {{ path = "{PROJECT}/sdk/module" }}\n'
    for path, text in {**FILES, "rules/Cargo.toml": f'[package]\nname = "rules"\nedition = "2024"\n[dependencies]\n{sdk}',
                       "Cargo.toml": f'[package]\nname = "split"\nedition = "2024"\n[dependencies]\n{sdk}rules = {{ path = "rules" }}\n[workspace]\n'}.items():
        write(f"{game}/{path}", text)
    shutil.copy(f"{PROJECT}/Cargo.lock", game)
    shutil.rmtree(f"{game}/.reprise", ignore_errors=True)
    log = f"{rig.folder}/dev.log"
    dev = subprocess.Popen([rig.program, "dev", game, "--port", "0", *["--release"] * CONTROL], stdout=open(log, "w"), stderr=subprocess.STDOUT)
    try:
        until(lambda: re.search("ready at|error", open(log).read()) or dev.poll() is not None, 600, 0.5)
        say(open(log).read())
        node = Node(rig, "dev")
        node.port = urllib.parse.urlparse(need(re.search(r"ready at (\S+)", open(log).read()), "`dev` is not ready")[1]).port
        rig.token = node.ask("POST", "/v1/guest")[1]["token"]
        status, reply = node.ask("POST", "/v1/worlds/split/call/work", {})
        say("a guest's call gets", status, reply)
        if "the game is closed" in str(reply):
            return False, "`dev` has the library's `connect`"
        schema = node.ask("GET", "/v1/worlds/split/schema")[1]
        need(status == 200 and "tables" in schema, schema)
    finally:
        dev.terminate(), dev.wait()
    missing = {"arrive", "buy", "ware"} - {it["name"] for it in schema["tables"] + schema["reducers"]}
    return True, f"`dev` published the game without {sorted(missing)}, and let in a guest whom `connect` refuses"


run(story)
