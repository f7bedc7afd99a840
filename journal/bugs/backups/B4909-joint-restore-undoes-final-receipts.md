# B4909. A joint restore took a sender back to before it read its peer's final receipts

**Found by** the outside test of the operator's tools.

**How it showed.** A shop was deleted while a message of the hub's was on its way. The hub was rightly told `Refused`, took 20 writes, and was deleted. `restore --world hub --with shop` gave the hub with none of the 20, and exited with 0.

**Cause.** Final receipts leave the same mark in a sender's state as giving up does. [B605](B605-dragged-back-without-bound.md) undoes a recent giving up, so that messages which ended as `Unknown` are sent again. But final receipts settle each message exactly, and there was nothing to undo.

**First fix.** The plan reads from the sender's past which messages were on their way, and how many it was told had run (`past/src/parting.rs`). If none ended as unknown, and the receiver's inboxes have just that many where it stands, the sender needs of it only the position at which it took the last. In any other case the sender goes back as before, and it does so too if the receiver has to go back beyond that position for a third world.

**Other ways.** A real position in the final receipts would change a logged input, and help no archive that exists. Taking the last position that was really heard loses a message that only the final receipts reported, if its receiver goes back. The two worlds' counts of their messages do not match once a restored sender has repeated one.

**What remained.** Any request that ended as unknown after the final receipts, even an HTTP call, still took the sender back, within the limit of 30 s. So did a parcel of the deleted world's that came after them.

**Fix.** The mark now has [one meaning](../../decisions/what-a-world-hears.md): the sender has heard the receiver's whole log. If the receiver stands at its end, no one goes back, whatever came after. The first fix is deleted.

**Test.** The scenario `crates_bounce_off_a_deleted_world`. It was written after the old planner had gone, so it was not seen to fail.

**Cost.** None. The replays of the first fix are saved.

**Since.** Going back had hidden [B5404](B5404-with-an-earlier-life.md).
