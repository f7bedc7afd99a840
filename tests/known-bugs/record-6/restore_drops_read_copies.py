#!/usr/bin/env python3
"""B9604. A world with a read copy is restored in place. With --control the command has --dry-run."""
import json

from puppets import *


def story(rig):
    archive = f"{rig.folder}/archive"
    voters = found(rig, flags=["--archive", archive])
    rig.join("d", "--reader")
    rig.must("copy", "add", "d", "--world", "w", at=voters)

    def copies():
        return json.loads(rig.must("--json", "world", "list", at=voters))["worlds"][0]["read_copies"]
    need(until(copies, 20), "the world has no read copy")
    time.sleep(6)
    code, text = rig.show("restore", "--world", "w", "--replace", "--archive", archive, *["--dry-run"] * CONTROL, at=voters)
    need(code == 0, "the restore failed")
    is_lost = not until(copies, 15) and "read cop" not in text
    return is_lost, "the read copy is gone, and the command did not say so" if is_lost else "the read copy is listed, or its loss was told"


run(story)
