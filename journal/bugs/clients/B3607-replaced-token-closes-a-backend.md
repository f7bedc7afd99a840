# B3607. A backend's client closed for good when it was given its token's replacement

**Found by** the outside check of clients at 38b04800. 495c5681 has it too.

**How it showed.** The operator revoked a token and issued it again. `refreshToken` gave the new one, and the client closed with "the session belongs to someone else".

**Cause.** Each issued token is an identity of its own, and the client claimed the old one's session.

**Fix.** From revision 7, an issued token that claims another's session gets `session_expired`, at which every client opens a new one. It gains nothing of the old session. Players still get `forbidden`, and so does a claim to a session that the game has ended.
Asking for the same name would have missed the tokens of earlier releases, whose names a world learns only from keyed requests.

**Test.** `a_backend_whose_token_is_replaced_is_told_to_open_a_new_session` in `world/tests/scenarios/payroll.rs`, which also shows the bug under revision 6.

**Cost.** None. Calls that were on their way are `unknown`, as before.
