# B9201. A token's `restore --replace` deletes a world that its grant cannot fill

**Fixed.** **Found by** the review of the design at 2f4e801e.

**How it showed.** The owner had published a world with a higher ceiling than the token's, or it weighed more than the token's quota. The dry run passed, and the restore deleted the world and then failed.

**Cause.** The grant was first checked as the state was sent.

**Fix.** [The check](../../decisions/checked-restores.md) reads the caller's grant and quotas, and runs the node's own checks of the module. It then fills a local world as that caller, under that quota. The limit on worlds is checked there too.

**Test.** `restore_checks::a_token_deletes_no_world…`, and the story `a_trial_meets_the_quota…`.
