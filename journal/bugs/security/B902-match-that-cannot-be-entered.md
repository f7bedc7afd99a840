# B902. A token that named only the template made matches that it could not enter

**Found by** the outside test of access. A token for `vale` made `vale--party`, and got 403 there.

**Cause.** Only the name in the request's path was checked.

**Fix.** `Bearer::check_match` asks, at every step, whether the bearer could enter the match. A new match is closed as its template is, so a token that opens a closed template by its full name must name the match in full too.

**Test.** `tenants::grants::a_match_is_held_to_the_names_the_count_and_the_quota_of_its_token`.

**Cost.** None. The manual already said that a token must cover both.
