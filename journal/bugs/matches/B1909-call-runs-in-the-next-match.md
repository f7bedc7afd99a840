# B1909. A call that was made in one match ran in the next match of that key

**Found by** the outside test of the clients.

**How it showed.** An offline player resigned, the match expired, and the party used the key again. The call then ran in the new match.

**Cause.** The new match said that the session had expired. A client then opens another, and gives it the calls that it has not sent.

**Fix.** Positions, and so the ids of sessions, rise from one world of a name to the next. From revision 7 a match notes where it opened, and answers a claim to an earlier session with `forbidden`. Every client already ends on that, and refuses its unsent calls. A restore carries the note, so a restored match still takes its own players back.

**Other ways.** The first plan was a nonce in the welcome, and a check in all three clients. It would have left out every client that is already deployed.

**Test.** `matches::a_client_of_one_match_is_turned_away_from_the_next_with_its_key`. The simulator has no players in matches.

**Cost.** One row in each match.
