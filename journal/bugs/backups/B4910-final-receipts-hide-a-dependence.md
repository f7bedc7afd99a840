# B4910. A message that bounced hid all that its sender had heard from the receiver

**Open** in part. **Found by** the outside test of the operator's tools.

**How it showed.** A shop traded with a hub, and was still sending as the hub was deleted. The hub went back to before the shop. `restore --world shop` then exited with 0. One coin was doubled, and a dozen that the shop had as delivered never came.

**Cause.** The bounce replaces how far the shop had heard from the hub by a mark, which the check of [B3403](B3403-passing-world-lives-on.md) took for no dependence.

**Fix.** That check now reads from the world's past how far it had heard before. If the final receipts said that further messages had run, it also looks for those in the peer's state where its successor left it (`depends_beyond` in `backup/outsiders.rs`). A restore of one world and `--with` both do so.

**Not done.** [B4915](B4915-bounce-hides-a-trade.md) mends one more comparison. The mark still counts as no dependence where `--all` takes worlds back for an earlier restore or brings deleted ones back, and in the comparisons with a world's own forebears' peers and with a peer that was lost with it. The first two decide the plan, and every earlier change to that brought a regression. No case was shown.

**Test.** `restore_peers::a_message_that_has_bounced_does_not_hide_an_earlier_trade`, and `parting::final_receipts_do_not_hide_what_a_sender_needs_of_its_receiver` in `past/tests/stories`.

**Cost.** A search among the world's snapshots and two replays, for each peer that it has given up on and that has been restored (reasoned).

**Since.** A bounce that cannot be replayed gives a note and no refusal ([B5401](B5401-old-gap-fails-a-restore.md)).
