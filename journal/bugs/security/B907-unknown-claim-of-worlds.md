# B907. A token with `world_allowlist` opened every world

**Found by** the outside test of access.

**Cause.** A claim was taken to name worlds only if its name had one of seven endings.

**Fix.** A token without `worlds` is refused if any claim has "world" anywhere in its name, until `--worlds-claim` or `--default-worlds` says what is meant. A longer list would only have moved the hole.

**Test.** `a_claim_of_another_spelling_is_refused_with_the_name_that_would_read_it`.

**Cost.** A studio whose tokens have `world_rank`, or whose domain has that word, must give `--default-worlds '*'`. The refusal says so.
