#!/usr/bin/env python3
"""The same source, built in another folder, is another module, so publishing it again runs its upgrade reducer again.

The game uses a crate `prices` that lies beside its folder, as one that it shares with a client does. In the control that crate lies inside it.
"""
from scene import *

GAME = """
#[table(public)] pub struct Purse { #[key] id: u32, gold: u32 }
#[reducer] pub fn join(tx: &mut Tx, id: u32) -> Result { Ok(tx.purse().upsert(&Purse { id, gold: 0 })?) }
"""
GIFT = """
#[reducer(upgrade)] pub fn gift(tx: &mut Tx) -> Result {
    for it in tx.purse().iter() { tx.purse().update(&Purse { gold: it.gold + prices::gift(it.id), ..it })?; }
    Ok(())
}
"""


def checkout(folder):
    prices = "prices" if CONTROL else "../prices"
    write(f"{folder}/game/src/lib.rs", PRELUDE + GAME + GIFT)
    write(f"{folder}/game/Cargo.toml", f'[package]\nname = "game"\nedition = "2024"\n[dependencies]\nprices = {{ path = "{prices}" }}\n'
          f'reprise-module = {{ path = "{PROJECT}/sdk/module" }}\n[workspace]\n')
    write(f"{folder}/game/{prices}/Cargo.toml", '[package]\nname = "prices"\nedition = "2024"\n')
    write(f"{folder}/game/{prices}/src/lib.rs", "pub fn gift(level: u32) -> u32 { level * 100 }\n")
    shutil.copy(f"{PROJECT}/Cargo.lock", f"{folder}/game")
    subprocess.run([os.environ["REPRISE"], "build", f"{folder}/game", "--out", f"{folder}/game.wasm"], check=True, stdout=subprocess.DEVNULL)
    say(os.path.basename(folder), hashlib.sha256(open(f"{folder}/game.wasm", "rb").read()).hexdigest())
    return f"{folder}/game.wasm"


def story(rig):
    first, builds = build(rig, GAME), [checkout(f"{os.environ.get('MODULES', rig.folder)}/{it}") for it in ("checkout-1", "checkout-2")]
    found(rig)
    rig.must("publish", first, "--world", "w")
    call(rig, "join", id=1)
    for it in builds:
        need(rig.show("publish", it, "--world", "w")[0] == 0, "a publish has failed")
    gold = rows(rig, "SELECT gold FROM purse")[0]["gold"]
    return gold != 100, f"one release, published from two checkouts, has paid its gift of 100 gold {gold // 100} times"


run(story)
