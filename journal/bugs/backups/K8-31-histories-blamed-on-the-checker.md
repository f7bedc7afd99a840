# K8-31. Two faults in random histories of restores were blamed on the checker, without proof

**Found by** the review of known faults at 2f4e801e, in the reports of seeds [1012](../../runs/outside-check-of-restores-by-record.md) and [63303](../../runs/last-losses-of-restores.md#fresh-histories) of `restore_histories.py`.

**Seed 63303 was the checker's mistake.** A world was closed at the moment, opened later, and came back open. The manual goes by what the world *is*, and not by what it was. The checker allowed for a later closing alone, and did not require even that, so it could never have found [B8307](B8307-closed-world-is-opened.md).
It now takes a later opening of the same life, and requires a world to be closed if that life was last seen closed, or the last of its name.

**Seed 1012 stays unproven.** Its record of calls was not kept. The change to the checker was read again: it keeps the players out between its two readings, and compares the same things. Before, a write to a restored world between those readings would have been reported just as that one was.
