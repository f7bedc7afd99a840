# B9403. A token's restore turns a match or a template into an ordinary world

**Fixed.** **Found by** the outside test of tokens and closed worlds at 2f4e801e.

**How it showed.** A token replaced a match, and the command exited with 0. The world never expired, and its key was refused. A template made no more matches.

**Cause.** The directory strips the terms from a token's record, since only the owner may give them. The command never compared what it got.

**Fix.** From revision 9 a token's record keeps the terms that the name has already, live or pending (`tokens_restores_keep_terms`). It can gain no others, but for those of a match of its own template ([B9963](B9963-ended-match-bars-a-tenant.md)). Where they would be lost, the command refuses before the fence. A deleted template still comes back as an ordinary world, as the manual said, now with a note.

**Cost.** Until the cluster is at revision 9, it takes the owner's token to restore a match or a live template.

**Test.** `restore_checks::a_tokens_restore_leaves_a_template_and_a_match…`, at both revisions, and the scenario `a_tokens_record_keeps_the_terms…`.
