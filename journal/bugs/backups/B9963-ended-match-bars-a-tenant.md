# B9963. A tenant cannot take its worlds back to a time whose match has ended

**Fixed.** **Found by** the outside check of checked restores.

**How it showed.** `restore --all --replace --at` with an issued token was refused, and no flag helped.

**Cause.** The first fix of [B9403](B9403-token-unmakes-a-match.md) let a token keep only the terms that a name still had, and refused the rest.

**Fix.** A token's record may make any of its names a match of a template that it covers. It could make such a match anyway, and its limit on worlds bounds them.

**Test.** `restore_checks::a_tenant_takes_its_worlds_back_to_a_time_whose_match_has_ended`, and the scenario `a_tokens_record_makes_matches_only_of_the_templates_that_it_covers`.
