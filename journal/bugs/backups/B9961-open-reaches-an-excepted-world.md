# B9961. `restore --all --open --except` opens the excepted world too

**Fixed.** **Found by** the outside check of checked restores.

**How it showed.** A closed world was left for later, and came back open from a plain `restore --all`.

**Cause.** The flag was applied to every name that the record made pending.

**Fix.** `--open` reaches only the worlds that its run fills. `--closed` still reaches all.

**Test.** `restore_checks::opening_the_urgent_worlds_opens_none_that_is_left_for_later`.
