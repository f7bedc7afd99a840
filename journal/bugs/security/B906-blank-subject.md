# B906. All JWTs with an empty `sub` were one player

**Found by** the outside test of access.

**Cause.** Any string was taken for a subject.

**Fix.** A blank one is refused, as a missing one is.

**Test.** `sign_in::a_token_that_is_forged_stale_or_meant_for_something_else_is_refused`.
