# B309. While the archive was down, a player could neither enter their match nor make another

**Found by** the outside test of the fleet.

**How it showed.** The match had logged its end, and stayed listed until the archive came back.

**Cause.** An expiry skipped the step in which a deletion gets ready.

**Fix.** It takes that step. Until the archive answers, the match stays open and can be entered.

Such matches went on counting towards `--per-player` and `--max-matches`, so a long outage still stopped new ones. From revision 7 a primary tells the directory when its match has been due for two seconds, and again if it is entered. An overdue match does not count. It still takes memory, so the total is bounded at ten times each limit. It also still counts towards a token's `--max-worlds`.

**Test.** The scenario `match_is_due_while_the_archive_fails`, and `matches::a_match_can_be_made_in_place_of_one_that_is_due_while_the_archive_is_down`.

**Cost.** An expiry waits for one look at the archive. Overdue matches that are entered again can take a template past its limit until they expire.
