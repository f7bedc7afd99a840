# B4910. A message that bounced hid all that its sender had heard from the receiver

**Found by** the outside test of the operator's tools.

**How it showed.** A shop traded with a hub, and was still sending as the hub was deleted. The hub went back to before the shop. `restore --world shop` then exited with 0. One coin was doubled, and a dozen that the shop had as delivered never came.

**Cause.** The bounce replaces how far the shop had heard from the hub by a mark, which the check of [B3403](B3403-passing-world-lives-on.md) took for no dependence.

**First fix.** That check now reads from the world's past how far it had heard before. If the final receipts said that further messages had run, it also looks for those in the peer's state where its successor left it (`depends_beyond` in `backup/outsiders.rs`). A restore of one world and `--with` both do so.

**What remained.** [B4915](B4915-bounce-hides-a-trade.md) mended one more comparison, and three others still took the mark for no dependence. A bounce that could not be replayed gave a note and no refusal ([B5401](B5401-old-gap-fails-a-restore.md)).

**Fix.** The mark now has [one meaning](../../decisions/what-a-world-hears.md) in every comparison: the sender has heard the receiver's whole log, which covers all that it had heard before. The first fix is deleted.

**Test.** The scenario `crates_bounce_off_a_deleted_world`. It was written after the old planner had gone, so it was not seen to fail.

**Cost.** A sender that has bounced off a world goes back to before the bounce, or is named as needed, if that world goes back at all.
