#!/usr/bin/env python3
"""An upgrade is given up just after its upgrade reducer has run. `history` lists that reducer as committed, and `bisect` blames it.

The second module pays every hero 1,000 gold in its upgrade reducer, and makes `buff.until` a due time. One buff is overdue, so the
publish is refused and no one is paid. Later `cheat` does give a hero 5,000. In the control the upgrade reducer itself fails, after the same writes.
"""
from scene import *

GAME = """
#[table(public)] pub struct Hero { #[key] id: u32, gold: u32 }
#[table] pub struct Buff { #[key] id: u32, DUE until: Timestamp }
#[reducer] pub fn join(tx: &mut Tx, id: u32) -> Result {
    tx.buff().insert(Buff { id, until: tx.time() })?;
    Ok(tx.hero().upsert(&Hero { id, gold: 10 })?)
}
#[reducer] pub fn cheat(tx: &mut Tx, id: u32) -> Result { Ok(tx.hero().update(&Hero { id, gold: 5000 })?) }
"""
SECOND = GAME.replace("DUE", "#[due]") + """
#[reducer(timer)] pub fn wear_off(tx: &mut Tx, buff: Buff) {}
#[reducer(upgrade)] pub fn gift(tx: &mut Tx) -> Result {
    for hero in tx.hero().iter() { tx.hero().update(&Hero { gold: hero.gold + 1000, ..hero })?; }
    END
}
""".replace("END", 'bail!("not today")' if CONTROL else "Ok(())")
RICH = "SELECT * FROM hero WHERE gold > 1000"


def story(rig):
    first, second, archive = build(rig, GAME.replace("DUE", "")), build(rig, SECOND), ["--archive", f"{rig.folder}/archive"]
    found(rig, *archive, "--archive-interval", "1s")
    rig.must("publish", first, "--world", "w")
    call(rig, "join", id=1), call(rig, "join", id=2)
    need(rig.show("publish", second, "--world", "w")[0], "the publish has gone through")
    need(rows(rig, RICH) == [], "someone has been paid")
    position = attempt(rig, "cheat", id=2)[1]["position"]
    past = ["--world", "w", *archive]
    need(until(lambda: rig.command("sql", "--at", position, RICH, *past)[0] == 0, 40, 0.5), "the archive is behind")

    rig.show("history", "--row", "hero", *past)
    listed = printed_json(rig.must("history", "--json", *past))
    phantoms = [it for it in listed if it["reducer"] == "gift" and not it["error"] and it["changes"]]
    blamed = rig.show("bisect", "--thorough", "--until", RICH, *past)[1]
    for it in phantoms:
        rig.show("sql", "--at", it["position"], "SELECT * FROM hero", *past)
    is_misled = f"position {position}:" not in blamed
    if phantoms or is_misled:
        return True, f"`history` lists {len(phantoms)} committed run of an upgrade reducer that left nothing, and `bisect` {'blames it' if is_misled else 'is right'}"
    return False, "`history` shows no write of the upgrade, and `bisect` names `cheat`"


run(story)
