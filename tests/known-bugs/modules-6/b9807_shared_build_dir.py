#!/usr/bin/env python3
"""With Cargo's `build.build-dir` set to one folder, `reprise publish` of one checkout publishes the module of another.

Two checkouts of a game differ in a price. The unreleased one is built first, and then the released one is published.
The control shares only the target folder, which the builder provides for. It needs Cargo 1.91 or later.
"""
from scene import *


def checkout(folder, price):
    write(f"{folder}/src/lib.rs", PRELUDE + f"#[reducer] pub fn price(tx: &mut Tx) -> Result<u32> {{ Ok({price}) }}\n")
    write(f"{folder}/Cargo.toml", f'[package]\nname = "game"\nedition = "2024"\n[dependencies]\nreprise-module = {{ path = "{PROJECT}/sdk/module" }}\n[workspace]\n')
    shutil.copy(f"{PROJECT}/Cargo.lock", folder)
    return folder


def story(rig):
    home = os.environ.get("MODULES", rig.folder)
    released, unreleased = checkout(f"{home}/released", 100), checkout(f"{home}/unreleased", 1)
    os.environ["CARGO_TARGET_DIR" if CONTROL else "CARGO_BUILD_BUILD_DIR"] = f"{home}/shared-{'target' if CONTROL else 'build'}"
    subprocess.run([rig.program, "build", unreleased, "--out", f"{rig.folder}/unreleased.wasm"], check=True, stdout=subprocess.DEVNULL)
    found(rig)
    need(rig.show("publish", released, "--world", "w", seconds=600)[0] == 0, "the publish has failed")
    price = call(rig, "price")
    return price != 100, f"the published source asks 100 gold, and the world asks {price}"


run(story)
