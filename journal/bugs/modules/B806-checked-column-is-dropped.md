# B806. A column that a Rust migration only checked was dropped without `--destroy`

**Found by** the outside test of modules, upgrades and timers.

**How it showed.** A function tested `old.tin` in an `if`, and made its row without it. The upgrade went live. KN-16 is the same with `old.items.len()`, which keeps only a part of a value.

**Cause.** The macro guessed from tokens which columns went into the result. It took the keyword `if` for a variable that two statements shared.

**Fix.** The guess is gone. A function says what it keeps with `#[migration(consumes(gold, silver))]`, as one in TypeScript does, and must name each of those columns in its code.

**Other ways.** A real analysis of the syntax would have mended this case. No analysis can tell whether a value that goes into the result is kept, so KN-16 would have stayed.

**Left.** A module that is already built carries the old guess.

**Test.** `a_migration_consumes_only_the_columns_that_it_declares` in `sdk/macros/src/tests.rs`.

**Cost.** A migration that drops a column needs the attribute when it is built again. Until then its publish is refused, and says so.
