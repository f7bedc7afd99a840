#!/usr/bin/env python3
"""An event that the upgrade reducer emits reaches no one, and has every view that watches such events loaded again.

The publish changes no table. In the control the upgrade reducer sets a timer, which emits the same event at once.
"""
from scene import *

GAME = """
#[event(public)] pub struct News { text: String }
#[table] pub struct Herald { #[key] id: u8, #[due] due: Timestamp }
#[reducer] pub fn say(tx: &mut Tx, text: String) { tx.emit(&News { text }); }
#[reducer(timer)] pub fn proclaim(tx: &mut Tx, herald: Herald) { say(tx, "a new season".into()); }
"""
BODY = "tx.herald().insert(Herald { id: 0, due: tx.time() }).unwrap();" if CONTROL else 'say(tx, "a new season".into());'


def story(rig):
    first, second = build(rig, GAME), build(rig, GAME + f"#[reducer(upgrade)] pub fn announce(tx: &mut Tx) {{ {BODY} }}")
    nodes = found(rig)
    rig.must("publish", first, "--world", "w")
    env, heard = {**os.environ, "REPRISE_TOKEN": rig.token}, lambda: [open(f"{rig.folder}/{it}.heard").read() for it in nodes]
    watchers = [subprocess.Popen([rig.program, "subscribe", "--world", "w", "--json", "--url", it.url, "SELECT * FROM news"], env=env,
                                 stdout=open(f"{rig.folder}/{it}.heard", "w"), stderr=subprocess.STDOUT) for it in nodes]
    all_hear = lambda text: until(lambda: call(rig, "say", text=text) or all(text in it for it in heard()), 30, 0.5)
    try:
        need(all_hear("before"), "the watchers hear nothing")
        need(rig.show("publish", second, "--world", "w")[0] == 0, "the publish has failed")
        time.sleep(1)
        need(all_hear("after"), "the watchers hear nothing after the publish")
    finally:
        [(it.kill(), it.wait()) for it in watchers]
    say(heard()[0])
    told, reloaded = (sum(text in it for it in heard()) for text in ("a new season", "reloaded"))
    return told < len(nodes), f"{told} of {len(nodes)} watchers heard the upgrade's event, and {reloaded} had their views loaded again"


run(story)
