# B508. A client closed with `unauthenticated` without asking for another token

**Found by** the outside test of clients and views.

**How it showed.** It was given a good JWT, and was then offline until that had run out.

**Cause.** All three clients asked once between two welcomes, however long that was.

**Fix.** A client asks again if a token's first refusal comes three seconds or more after it was given. One that is refused while fresh is still final.

**Test.** `a_token_that_has_grown_old_in_an_outage_is_replaced_again` in the conformance suite.

**Cost.** Where connecting always takes over three seconds, a player who is shut out goes on trying.
