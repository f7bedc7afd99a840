# B9991. A closing just before the record of `--replace` is lost

**Fixed.** **Found by** the outside check of the later fixes to restores.

**How it showed.** `world close` was confirmed between the restore's second check and its record. The new world was open.

**Cause.** A fence stopped the world's log, and not changes to its terms in the directory.

**Fix.** A node refuses to change a fenced world's access or template, as `unavailable`. The directory's own rule does not check it, so a closing that was let through before the fence and is logged only after the second check would still be missed.

**Test.** `restore_checks::a_world_takes_no_closing_that_its_replacement_would_miss`.
