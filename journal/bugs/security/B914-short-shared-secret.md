# B914. A shared secret of one byte was accepted

**Found by** the outside test of access.

**Cause.** No length was checked, though any player can test guesses against their own token.

**Fix.** A secret of under 32 bytes is left out of the set, and a file with no other key stops the node at its start.

**Test.** `a_key_that_cannot_be_used_is_named_and_the_others_are_kept`.
