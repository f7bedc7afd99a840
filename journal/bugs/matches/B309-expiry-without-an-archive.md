# B309. While the archive was down, a player could neither enter their match nor make another

**Found by** the outside test of the fleet.

**How it showed.** The match had logged its end, and stayed listed until the archive came back.

**Cause.** An expiry skipped the step in which a deletion gets ready.

**Fix.** It takes that step. Until the archive answers, the match stays open and can be entered.

**Still open:** such matches count towards `--per-player` and `--max-matches`, so a long outage can still stop new ones.

**Test.** The scenario `match_is_due_while_the_archive_fails`. `matches::a_match_can_be_made_in_place_of_one_that_is_due_while_the_archive_is_down` shows what is open.

**Cost.** An expiry waits for one look at the archive.
