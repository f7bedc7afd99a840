# B1909. A call that was made in one match runs in the next match of that key

**Open.** The outside test of the clients found it. An offline player resigned, the match expired, and the party used the key again. The call then ran in the new match.

A client knows its world by name alone, and gives its unsent calls to its next session. A fix needs the world's nonce in the welcome, and all three clients to refuse those calls when it changes. Until then, use each key once. No fix has been tried.
